// Records disorderly logs of release 0.2.0, and the hash of the snapshot after each entry. It is
// built at efe14e7, with that commit's rig and churn, after this has varied the ledger's size, the
// loan, the streams and the queue limit:
//   sed -e 's/64 \* kMiB})})/64 * kMiB}), .ledger_bytes = rng_.OneOf({64 * kMiB, 128 * kKiB, 64 * kKiB, 48 * kKiB}), .lends = rng_.Percent(50)})/'
//       -e 's/"ocean", "ice"/"ocean", "ice", "ocean", "a-stream-with-a-long-name"/'
//       -e 's/fill_timeout = 2s;/fill_timeout = 2s; declaration.queue_limit = step % 4; declaration.keep_newest = step % 5 == 1;/'
//       tests/unit/core/churn.cpp
//   record_logs_2 SEEDS EVENTS logs-2
// Between the churn's events it adds what that leaves out: drains, removals, losses, news, reports
// from disks, and short streams that go dormant.
#include <cstdio>
#include <cstdlib>

#include "unit/core/churn.h"

using namespace sluice;

struct Log {
  Bytes snapshot;
  std::vector<std::pair<Bytes, std::uint32_t>> entries;
};

void Extra(test::Rig& rig, sim::Rng& rng) {
  const core::State& state = rig.state();
  const core::Consumer consumer{"analysis", static_cast<Rank>(rng.Below(2))};
  const std::string brief = fmt::format("brief-{}", rng.Below(60));
  switch (rng.Below(10)) {
    case 0:
      if (state.nodes.size() < 5) break;
      rng.Percent(50) ? rig.Apply(core::Drain{4, state.map_version})
                      : rig.Apply(core::Remove{4, state.map_version});
      break;
    case 1:
      rig.Apply(rng.OneOf({"ocean", "ice"}), core::Confirm{consumer});
      rig.Apply(rng.OneOf({"ocean", "ice"}), core::Resume{consumer, rng.Percent(50)});
      break;
    case 2:
      for (NodeId node = 0; node < 3; ++node) rig.Apply(core::OnDisk{rig.ReceiptOf(node), state.index});
      break;
    case 3:
      if (state.buffers.empty() || state.buffers.begin()->second.shares.empty()) break;
      rig.Apply(core::BufferCommand{
          state.buffers.begin()->first,
          core::WriteOff{rig.ReceiptOf(state.buffers.begin()->second.shares.begin()->first), state.index,
                         state.buffers.begin()->second.shares.begin()->second.bytes, 0}});
      break;
    case 4:
      rng.Percent(10) ? rig.Apply(core::ForgetStreams{}) : rig.Apply(core::BeginReign{rng.Next()});
      break;
    default:
      for (int stream = 0; stream < 3; ++stream) {
        const std::string name = brief + std::string(stream, '+');
        const Step step = rng.Below(3);
        rig.Apply(name, test::DeclareOf(step, test::StepOf(100)));
        if (rig.Find(name, step) == nullptr) continue;
        rig.Apply(name, rig.Store(name, {step, 0, 0, 100}));
        rig.Apply(name, core::Release{step, {"analysis", 0}});
        rig.Apply(name, core::CloseStream{});
      }
  }
}

int main(int, char** argv) {
  std::vector<Log> logs;
  std::size_t dormant = 0, removed = 0, lost = 0, short_of = 0, lent = 0;
  for (int seed = 0; seed < std::atoi(argv[1]); ++seed) {
    test::Churn churn(seed);
    sim::Rng rng(~seed);
    auto& ledger = const_cast<core::Ledger&>(churn.rig().ledger());
    auto& state = const_cast<core::State&>(ledger.state());
    if (seed % 2 == 1) state.on_disk = 1;
    churn.rig().on_applied = [&](const auto&, ByteView entry, const auto&) {
      logs.back().entries.emplace_back(Bytes(entry.begin(), entry.end()), ChecksumOf(ledger.Snapshot()));
    };
    for (int half = 0; half < 2; ++half) {
      if (half == 1 && seed % 4 == 3) {
        ledger.Salvage({kEraSpan, NextEra(state.era, rng.Next()), seed % 8 == 3});
        state.changes = {};
      }
      logs.push_back({ledger.Snapshot()});
      for (int event = 0; event < std::atoi(argv[2]) / 2; event += 10) {
        churn.Run(10);
        Extra(churn.rig(), rng);
      }
      dormant += Encode(state.dormant) != Encode(core::DormantStreams());
      removed += state.nodes.back().removed;
      short_of += !state.short_of_metadata.empty();
      lent += state.lent_bytes() > 0;
      for (const auto& [generation, buffer] : state.buffers) lost += buffer.lost;
    }
  }
  std::fprintf(stderr, "%zu logs end with: dormant %zu, removed %zu, full %zu, loan %zu; lost steps %zu\n",
               logs.size(), dormant, removed, short_of, lent, lost);
  const Bytes out = Encode(logs);
  std::FILE* const file = std::fopen(argv[3], "w");  // The warden logs to standard output.
  std::fwrite(out.data(), 1, out.size(), file);
  std::fclose(file);
}
