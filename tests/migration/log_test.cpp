// Logs of disorderly use, which release 0.1.0 applied. See journal/trials/record_logs.cpp.
#include <gtest/gtest.h>

#include <fstream>

#include "core/steps/views.h"
#include "migration/migration.h"
#include "migration/stored.h"
#include "migration/v1/rules.h"
#include "support/results.h"

namespace sluice::test {
namespace {

struct Log {
  Bytes snapshot;
  std::vector<std::pair<Bytes, std::uint32_t>> entries;  // With the next snapshot's checksum.
};

std::vector<Log> Logs() {
  const ScratchFolder folder;
  Unpack("logs-1.tar.xz", folder / "");
  std::ifstream file(folder / "logs-1", std::ios::binary);
  const std::string bytes(std::istreambuf_iterator<char>(file), {});
  return Must(Decode<std::vector<Log>>(std::as_bytes(std::span(bytes))));
}

void ExpectSameStep(const core::Buffer& buffer, const migration::v1::Buffer& old) {
  EXPECT_EQ(std::tie(buffer.stream, buffer.step, buffer.epoch, buffer.reservation, buffer.expired),
            std::tie(old.stream, old.step, old.epoch, old.reservation, old.expired));
  EXPECT_EQ(buffer.sealed.members, old.sealed.members);
  EXPECT_EQ(buffer.written_bytes, old.written_bytes);
  EXPECT_EQ(Encode(buffer.shares), Encode(old.shares));
  EXPECT_EQ(Encode(buffer.groups), Encode(old.groups));

  core::Layout whole;
  core::Append(whole, 0, 1, {{0}, buffer.declaration().arrays[0].shape});
  const core::Plan plan = core::PlanFor(buffer, whole);
  ASSERT_EQ(plan.puts.size(), old.puts.size());
  for (const Placement& put : plan.puts) {
    const std::uint64_t first = old.placed[old.lookups->by_id.at(put.put)].first_node;
    EXPECT_TRUE(std::ranges::equal(put.nodes,
                                   std::span(old.fragment_nodes).subspan(first, put.nodes.size())));
  }
}

TEST(Version1Log, GivesTheReleasesStateAfterEveryEntry) {
  for (const Log& log : Logs()) {
    core::Ledger ledger(migration::Open);
    ASSERT_TRUE(Must(ledger.Restore(log.snapshot)));
    for (const auto& [entry, checksum] : log.entries) {
      ledger.ApplyEntry(entry, {});
      ASSERT_EQ(static_cast<std::uint32_t>(ChecksumOf(ledger.Snapshot())), checksum)
          << "at entry " << ledger.state().index;
    }
  }
}

TEST(Version1Log, IsConvertedWithEveryStepAtTheFirstNewEntry) {
  std::size_t steps = 0;
  for (const Log& log : Logs()) {
    auto old = Must(Decode<migration::v1::State>(ByteView(log.snapshot).subspan(1)));
    migration::v1::RebuildLookups(old);
    core::Ledger ledger(migration::Open);
    ASSERT_TRUE(Must(ledger.Restore(log.snapshot)));
    for (const auto& [entry, checksum] : log.entries) {
      ledger.ApplyEntry(entry, {});
      migration::v1::ApplyEntry(old, entry);
    }
    core::Ledger converted(migration::Open);
    ASSERT_TRUE(Must(converted.Restore(ledger.Snapshot())));
    const core::State& state = converted.state();
    ASSERT_EQ(state.buffers.size(), old.buffers.size());
    for (const auto& [generation, buffer] : old.buffers) {
      ExpectSameStep(state.buffers.at(generation), buffer);
    }
    for (const auto& [name, stream] : old.streams) {
      EXPECT_EQ(state.streams.at(name).epoch(), stream.epoch());
      EXPECT_EQ(state.streams.at(name).freed.intervals, stream.freed.intervals);
    }
    steps += state.buffers.size();

    // One replica followed the log, and the other had a snapshot of its end.
    for (core::Ledger* replica : {&ledger, &converted}) replica->ApplyEntry(core::EntryOf({}), {});
    EXPECT_EQ(ledger.Snapshot(), converted.Snapshot());
    EXPECT_TRUE(Must(core::Ledger().Restore(ledger.Snapshot())));
  }
  EXPECT_GT(steps, 50);
}

}  // namespace
}  // namespace sluice::test
