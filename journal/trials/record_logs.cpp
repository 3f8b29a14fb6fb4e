// Records disorderly logs, and the hash of the snapshot after each entry. It is built at 08ccc9f,
// with its rig and churn, after this has varied the ledger's size, the streams and the queue limit:
//   sed -e 's/64 \* kMiB})})/64 * kMiB}), .ledger_bytes = rng_.OneOf({64 * kMiB, 64 * kKiB, 36 *
//   kKiB, 24 * kKiB})})/'
//       -e 's/"ocean", "ice"/"ocean", "ice", "ocean", "a-stream-with-a-long-name"/'
//       -e 's/fill_timeout = 2s;/fill_timeout = 2s; declaration.queue_limit = step % 4;/'
//       tests/unit/core/churn.cpp
//   record_logs SEEDS EVENTS > logs-1
#include <cstdio>
#include <cstdlib>

#include "unit/core/churn.h"

using namespace sluice;

struct Log {
  Bytes snapshot;
  std::vector<std::pair<Bytes, std::uint32_t>> entries;
};

int main(int, char** argv) {
  std::vector<Log> logs;
  for (int seed = 0; seed < std::atoi(argv[1]); ++seed) {
    test::Churn churn(seed);
    auto& ledger = const_cast<core::Ledger&>(churn.rig().ledger());
    churn.rig().on_applied = [&](const auto&, ByteView entry, const auto&) {
      logs.back().entries.emplace_back(Bytes(entry.begin(), entry.end()),
                                       ChecksumOf(ledger.Snapshot()));
    };
    for (int half = 0; half < 2; ++half) {
      if (half == 1 && seed % 4 == 3) {
        ledger.Salvage(kEraSpan);
        const_cast<core::State&>(ledger.state()).changes = {};
      }
      logs.push_back({ledger.Snapshot()});
      churn.Run(std::atoi(argv[2]) / 2);
    }
  }
  const Bytes out = Encode(logs);
  std::fwrite(out.data(), 1, out.size(), stdout);
}
