// The ledger's log file. Whatever loads must take another entry, and load again with it.
#include "base/checksum.h"
#include "base/era.h"
#include "consensus/log_file.h"
#include "fuzz/target.h"
#include "sim/fakes/fake_directory.h"
#include "sim/fakes/lone_host.h"

namespace sluice::fuzz {
namespace {

using namespace consensus;

// As docs/formats.md describes it, apart from the checksums, which the fuzzer could not guess.
struct File {
  struct Head {
    Term term = 0;
    LogIndex witnessed = 0;
    LogIndex after = 0;
    std::optional<Snapshot> snapshot;
  };
  std::uint64_t version = 1;
  std::vector<WithEntries<Head>> records;
  Bytes junk{};
  std::uint8_t torn_bytes = 0;
};

void AddHeader(std::uint64_t first, std::uint64_t second, Bytes& out) {
  std::array<std::uint64_t, 3> words{first, second};
  words[2] = ChecksumOf(std::as_bytes(std::span(words).first(2)));
  std::ranges::copy(std::as_bytes(std::span(words)), std::back_inserter(out));
}

Bytes ContentsOf(const File& file) {
  constexpr std::uint64_t kMagic = 0x474F4C4349554C53;
  Bytes out;
  AddHeader(kMagic, file.version, out);
  for (const auto& record : file.records) {
    const Bytes payload = Encode(record);
    AddHeader(payload.size(), ChecksumOf(payload), out);
    std::ranges::copy(payload, std::back_inserter(out));
  }
  std::ranges::copy(file.junk, std::back_inserter(out));
  out.resize(out.size() - std::min<std::size_t>(file.torn_bytes, out.size()));
  return out;
}

class IdleHost final : public sim::LoneHost {
  void Send(NodeId /*to*/, Bytes /*message*/) override {}
  [[nodiscard]] LogIndex Applied() const override { return 0; }
  void Apply(LogIndex /*index*/, ByteView /*entry*/) override {}
  [[nodiscard]] Bytes Snapshot() const override { return {}; }
  void Restore(ByteView /*snapshot*/) override {}
};

bool Accepts(const File& file) {
  sim::FakeDirectory directory;
  Check(directory.Write(LogFile::kName, ContentsOf(file)).has_value(), "the file is written");
  IdleHost host;
  LogFile first(directory, host);
  if (!first.Load() || first.log().empty()) return false;
  consensus::Member::Open(0, directory, host, 1, Instant(1h)).value()->Tick(Instant(2h));

  if (!ValidTerm(first.term() + kEraSpan)) return false;  // The member may have run out of terms.
  first.Append({first.term(), {}, Bytes(1)});
  if (!ValidRun(first.log().last(), {}, first.term())) return false;  // The indices have run out.
  LogFile second(directory, host);
  Check(first.Save() && second.Load() && second.log().last() == first.log().last() &&
            second.log().membership() == first.log().membership(),
        "a log loads as it was saved");
  return true;
}

Corpus<File> Files() {
  const Membership voters{
      {0x10000, Role::kVoter}, {0x10001, Role::kVoter}, {0x10002, Role::kStandby}};
  File whole;
  whole.records.resize(2);
  whole.records[0].head = {1, 0, 1};
  whole.records[0].head.snapshot.emplace(Snapshot{{1, 1}, voters, Bytes(3)});
  whole.records[0].entries = {{1, {}, Bytes(2)}, {1, voters, {}}};
  whole.records[1].head = {2, 5, 2};
  whole.records[1].entries = {{2, {}, Bytes(1)}};
  File torn = whole;
  torn.torn_bytes = 3;
  return {{whole, torn}};
}

}  // namespace

FuzzTarget LogTarget() { return StructuredTarget("log", Accepts, Files); }

}  // namespace sluice::fuzz
