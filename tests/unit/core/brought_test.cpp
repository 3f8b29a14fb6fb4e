// A ledger that is salvaged from an old copy takes the steps of a later one.
#include "core/membership/brought.h"

#include <gtest/gtest.h>

#include "core/membership/withheld.h"
#include "support/results.h"
#include "unit/core/churn.h"

namespace sluice::test {
namespace {

core::Ledger CopyOf(const core::Ledger& ledger) {
  core::Ledger copy;
  Must(copy.Restore(ledger.Snapshot()));
  return copy;
}

core::Outcome Do(core::Ledger& ledger, core::Command command) {
  const core::Batch batch{Rig::kOrigin, 1, {std::move(command)}};
  return ledger.ApplyEntry(core::EntryOf({Encode(batch)}), Rig::kOrigin)
      .answered.at(0)
      .outcomes.at(0);
}

void SendAllToFlash(Rig& rig) {
  std::vector<Generation> complete;
  for (const auto& [generation, buffer] : rig.state().buffers) {
    if (buffer.complete()) complete.push_back(generation);
  }
  for (const Generation step : complete) rig.Apply(core::BufferCommand{step, core::StartSpill{}});
}

core::Ledger SalvagedWithNoDisk(const core::Ledger& stale) {
  core::DiskIds disks;
  for (const core::Node& node : stale.state().nodes) disks[node.info.id] = ~node.info.disk;
  core::Ledger ledger = CopyOf(stale);
  ledger.Salvage({kEraSpan, kEraSpan, false, core::MissedBy(stale.state(), disks)});
  return ledger;
}

void BringAll(const core::State& copy, core::Ledger& ledger) {
  const auto bring = [&](const std::string& stream, auto what) {
    const core::Outcome outcome =
        Do(ledger, core::Bring{kEraSpan, copy.index, stream, std::move(what)});
    EXPECT_FALSE(outcome.error) << outcome.error.value_or(Error()).message;
  };
  for (const auto& [name, stream] : copy.streams) {
    bring(name, core::HistoryToBring(copy, stream));
    for (const auto& [step, generation] : stream.live) {
      const core::Buffer& buffer = copy.buffers.at(generation);
      if (buffer.lasting()) bring(name, core::RecordToBring(buffer));
    }
  }
}

// All that a get goes by.
Bytes ContentsOf(const core::Buffer& buffer) {
  Bytes contents;
  const auto add = [&](const auto&... fields) { (codec::Writer(contents).Write(fields), ...); };
  add(buffer.stream, buffer.step, buffer.epoch, buffer.declared, buffer.fingerprint, buffer.shared,
      buffer.written_bytes, buffer.stored_bytes, buffer.lists.layouts, buffer.lists.table_bytes);
  for (std::size_t index = 0; index < buffer.puts.size(); ++index) {
    const core::Put& put = buffer.puts[index];
    add(put.participant, put.contents, buffer.tiles().DigestAt(put.slot),
        buffer.placements[index].Copy());
  }
  return contents;
}

TEST(Brought, StepsAreAsTheLaterCopyHasThemAndCountedOnce) {
  std::size_t brought = 0;
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Churn churn(seed);
    churn.Run(static_cast<int>(seed));
    SendAllToFlash(churn.rig());
    const core::Ledger stale = CopyOf(churn.rig().ledger());
    churn.Run(200);
    SendAllToFlash(churn.rig());
    const core::State& copy = churn.rig().state();

    core::Ledger ledger = SalvagedWithNoDisk(stale);
    for (int repeat = 0; repeat < 2; ++repeat) BringAll(copy, ledger);
    const core::State& state = ledger.state();
    Do(ledger, core::Vouch{kEraSpan, 0, 1, copy.index, state.index});
    EXPECT_TRUE(state.missing_disks.empty());
    std::size_t lasting = 0;
    for (const auto& [generation, buffer] : copy.buffers) {
      if (!buffer.lasting()) continue;
      ++lasting;
      const core::Buffer* taken = state.FindBuffer(generation);
      ASSERT_NE(taken, nullptr) << buffer.Name();
      EXPECT_TRUE(taken->lasting() && state.FindStream(buffer.stream)->withheld_at == 0);
      EXPECT_EQ(ContentsOf(*taken), ContentsOf(buffer)) << buffer.Name();
      if (stale.state().FindBuffer(generation) != nullptr) continue;
      ++brought;
      EXPECT_EQ(Encode(taken->groups), Encode(buffer.groups));
    }
    EXPECT_EQ(state.buffers.size(), lasting);
    EXPECT_EQ(CopyOf(ledger).Snapshot(), ledger.Snapshot());

    for (const auto& [name, stream] : copy.streams) {
      const core::Epoch epoch = state.FindStream(name)->epoch();
      EXPECT_FALSE(
          Do(ledger, core::StreamCommand{name, epoch, core::Rewind{0, Token{~seed}}}).error);
    }
    EXPECT_TRUE(state.box_lists.empty() && state.declarations.empty() && state.tilings.empty());
    EXPECT_EQ(state.metadata_bytes, state.stream_metadata_bytes);
    EXPECT_EQ(state.promised_bytes + state.promised_metadata + state.index_bytes, 0);
    for (const core::Node& node : state.nodes) {
      EXPECT_EQ(node.stored_bytes + node.resident_bytes + node.flash_bytes_due.value, 0);
    }
  }
  EXPECT_GT(brought, 100);
}

}  // namespace
}  // namespace sluice::test
