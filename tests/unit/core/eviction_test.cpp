// The rule: a step that is being filled or read is never evicted.
#include <gtest/gtest.h>

#include <algorithm>

#include "core/admission/admission.h"
#include "core/cluster/room.h"
#include "unit/core/churn.h"

namespace sluice::test {
namespace {

struct Tally {
  int ready = 0;       // Evictions.
  int incomplete = 0;  // Entries after which an incomplete step stayed, though room was wanted.
  int spared = 0;      // Entries after which a step in use stayed, though on flash and wanted.
  int lapsed_pins = 0;
};

// Knows who is reading from the commands and their outcomes, without asking the ledger's pins.
class Watcher {
 public:
  Watcher(Rig& rig, Tally& tally) : rig_(rig), tally_(tally) {}

  void operator()(const std::vector<core::Command>& commands, ByteView /*entry*/,
                  const core::Applied& applied) {
    for (std::size_t index = 0; index < commands.size(); ++index) {
      if (!applied.answered[0].outcomes[index].error) Follow(commands[index]);
    }
    for (const auto& [generation, staged] : rig_.state().steps) Judge(staged);
  }

 private:
  struct Reader {
    std::string stream;
    core::Pin pin;
  };

  void Follow(const core::Command& command) {
    if (const auto* upkeep = std::get_if<core::StepCommand>(&command)) {
      tally_.lapsed_pins += std::holds_alternative<core::EndPins>(upkeep->action) ? 1 : 0;
    }
    const auto* about = std::get_if<core::StreamCommand>(&command);
    if (about == nullptr) return;
    if (const auto* pin = std::get_if<core::Pin>(&about->action)) {
      readers_.push_back({about->stream, *pin});
    }
    std::erase_if(readers_, [&](const Reader& reader) {
      return reader.stream == about->stream && MayEnd(about->action, reader.pin);
    });
  }

  static bool MayEnd(const core::StreamCommand::Action& action, const core::Pin& pin) {
    if (const auto* unpin = std::get_if<core::Unpin>(&action)) return unpin->pin.token == pin.token;
    if (const auto* release = std::get_if<core::Release>(&action)) return release->step == pin.step;
    if (const auto* rewind = std::get_if<core::Rewind>(&action)) return rewind->first <= pin.step;
    return std::holds_alternative<core::Retire>(action);
  }

  [[nodiscard]] bool InUse(const core::StagedStep& staged) const {
    if (!staged.complete()) return true;
    return std::ranges::any_of(readers_, [&](const Reader& reader) {
      return reader.stream == staged.stream && reader.pin.step == staged.step &&
             std::ranges::count(rig_.clients.sessions, reader.pin.session) > 0;
    });
  }

  void Judge(const core::StagedStep& staged) {
    core::Share sum;
    for (const auto& [node, share] : staged.storage.shares) {
      EXPECT_LE(share.evicted, share.spilled) << "memory was given up before flash had the bytes";
      sum.spilled += share.spilled;
      sum.evicted += share.evicted;
    }
    if (sum.evicted > std::exchange(evicted_[staged.generation], sum.evicted)) {
      EXPECT_FALSE(InUse(staged)) << staged.Name() << " at entry " << rig_.state().index;
      ++tally_.ready;
    } else if (staged.fill.expired && staged.contents.stored_bytes > 0 &&
               !rig_.state().line->empty()) {
      ++tally_.incomplete;
    } else if (sum.spilled > sum.evicted && InUse(staged) && !rig_.state().line->empty()) {
      ++tally_.spared;
    }
  }

  Rig& rig_;
  Tally& tally_;
  std::vector<Reader> readers_;
  std::map<Generation, std::uint64_t> evicted_;
};

TEST(Eviction, NeverTakesABufferThatIsBeingFilledOrRead) {
  Tally tally;
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Churn churn(seed);
    churn.rig().on_applied = Watcher(churn.rig(), tally);
    churn.Run(500);
  }
  // The races did happen.
  EXPECT_GT(tally.ready, 100);
  EXPECT_GT(tally.incomplete, 100);
  EXPECT_GT(tally.spared, 100);
  EXPECT_GT(tally.lapsed_pins, 100);
}

// Mirrors could use what the two roomy nodes have left, but a put first fills that with wide
// stripes.
TEST(Eviction, MakesRoomForALargePutAmongUnevenNodes) {
  Rig rig({.nodes = 4, .flash_bytes = 64 * kMiB});
  rig.Apply("old", DeclareOf(0, StepOf(8 * kMiB)));
  rig.Apply("old", rig.Store("old", {0, 0, 0, 8 * kMiB}));
  for (const NodeId full : {0, 1}) {
    rig.Apply(core::ReportRepair{rig.ReceiptOf(full), {8 * kMiB, false}, rig.state().index});
  }
  EXPECT_FALSE(core::RoomIsVital(rig.state()));
  rig.Apply("new", DeclareOf(0, StepOf(14 * kMiB)));
  ASSERT_TRUE(rig.Find("new", 0)->room.reservation);
  EXPECT_TRUE(core::RoomIsVital(rig.state()));

  const core::StagedStep& old = *rig.Find("old", 0);
  rig.Apply(core::StepCommand{old.generation, core::StartSpill{}});
  for (NodeId node = 0; node < 4; ++node) {
    rig.Apply(core::StepCommand{old.generation,
                                core::Spilled{rig.ReceiptOf(node), old.ShareOf(node).bytes}});
  }
  EXPECT_TRUE(old.evicted());
  EXPECT_FALSE(core::RoomIsVital(rig.state()));
}

// The readers' loan evicts at once, and not at the end of the entry.
TEST(Eviction, AStepThatAnEntryHasEvictedIsOpenedOnlyByTheNext) {
  constexpr Rank kReaders = 30'000;
  int evictions = 0;
  for (const std::uint64_t bytes : {kMiB, 4 * kMiB, 8 * kMiB}) {
    Rig rig({.nodes = 4, .flash_bytes = 64 * kMiB, .ledger_bytes = 512 * kKiB, .lends = true});
    ASSERT_FALSE(rig.Apply("s", DeclareOf(1, StepOf(20 * kMiB))).error);
    rig.Apply("s", rig.Store("s", {1, 0, 0, 20 * kMiB}));
    ASSERT_FALSE(rig.Apply("s", DeclareOf(0, StepOf(bytes, 1, kReaders))).error);
    rig.Apply("s", rig.Store("s", {0, 0, 0, bytes}));
    const core::StagedStep& old = *rig.Find("s", 1);
    rig.Apply(core::StepCommand{old.generation, core::StartSpill{}});
    for (NodeId node = 0; node < 4; ++node) {
      rig.Apply(core::StepCommand{old.generation,
                                  core::Spilled{rig.ReceiptOf(node), old.ShareOf(node).bytes}});
    }
    rig.Advance(1s);
    if (old.evicted()) continue;

    std::vector<core::Command> pins;
    pins.reserve(kReaders + 1);
    for (Rank rank = 0; rank < kReaders; ++rank) {
      pins.push_back(rig.About("s", core::Pin{0, {"analysis", rank}, Token{rank + 2}}));
    }
    const core::Command pin = rig.About("s", core::Pin{1, {"analysis", 0}, Token{1}});
    pins.push_back(pin);
    rig.Apply(std::move(pins));
    if (!old.evicted()) continue;
    ++evictions;
    EXPECT_TRUE(old.MayLeaveMemory());
    rig.Apply(pin);
    EXPECT_FALSE(old.MayLeaveMemory());
  }
  EXPECT_GT(evictions, 0);
}

// One step is ready. The node under test has its share of it on flash.
class ReportedRepair : public testing::Test {
 protected:
  ReportedRepair() {
    rig_.Apply("sst", DeclareOf(0, StepOf(kMiB)));
    const core::Commit commit = rig_.Store("sst", {0, 0, 0, kMiB});
    rig_.Apply("sst", commit);
    node_ = rig_.ReceiptOf(core::PlacementView::Of(commit.placement.value()).nodes[0]);
    unspilled_ = core::PlacementView::Of(commit.placement.value()).nodes[1];
    const core::StagedStep& staged = *rig_.Find("sst", 0);
    rig_.Apply(core::StepCommand{staged.generation, core::StartSpill{}});
    rig_.Apply(core::StepCommand{staged.generation,
                                 core::Spilled{node_, staged.ShareOf(node_.node).bytes}});
  }

  [[nodiscard]] core::ReportRepair Report(std::uint64_t unspilled_bytes, bool lacking) const {
    return {node_, {unspilled_bytes, lacking}, rig_.state().index};
  }
  [[nodiscard]] std::int64_t Room() const { return core::FreeRoom(rig_.state()).all; }
  [[nodiscard]] bool Evicted() const { return rig_.Find("sst", 0)->evicted(); }

  static constexpr std::uint64_t kMemory = RigOptions().memory_bytes;
  Rig rig_{{.flash_bytes = 64 * kMiB}};
  Receipt node_;
  NodeId unspilled_ = 0;  // Its share is in memory only.
};

TEST_F(ReportedRepair, TakesRoomUntilTheNextReportAndALateRepeatDoesNothing) {
  const std::int64_t before = Room();
  const core::ReportRepair stuck = Report(kMemory / 2, false);
  rig_.Apply(stuck);
  EXPECT_NEAR(before - Room(), kMemory / 2.0, kKiB);
  rig_.Apply(Report(0, false));
  rig_.Apply(stuck);
  EXPECT_EQ(Room(), before);
}

TEST_F(ReportedRepair, EndsWithTheProcessThatReported) {
  const std::int64_t before = Room();
  rig_.Apply(Report(kMemory / 2, false));
  rig_.Apply(rig_.Restart(node_.node));
  EXPECT_TRUE(rig_.Apply(Report(kMemory / 2, false)).error);
  EXPECT_EQ(Room(), before);
}

TEST_F(ReportedRepair, EvictsOnlyForANodeThatIsBothFullAndLacking) {
  rig_.Apply(Report(kMemory / 2, true));
  rig_.Apply(Report(kMemory, false));
  EXPECT_FALSE(Evicted());
  rig_.Apply(Report(kMemory, true));
  const core::StagedStep& staged = *rig_.Find("sst", 0);
  EXPECT_EQ(staged.ShareOf(node_.node).resident(), 0);
  EXPECT_EQ(staged.ShareOf(unspilled_).evicted, 0);
}

TEST_F(ReportedRepair, EvictsNothingThatIsNotOnFlash) {
  rig_.Apply(rig_.Restart(node_.node));  // What it said of its flash no longer counts.
  node_ = rig_.ReceiptOf(node_.node);
  ASSERT_FALSE(rig_.Apply(Report(kMemory, true)).error);
  EXPECT_FALSE(Evicted());
}

TEST_F(ReportedRepair, EvictsNothingUntilItsReaderHasGone) {
  const core::Pin pin{0, {"analysis", 0}, Token{1}, 0, SessionId{1}, rig_.state().index};
  rig_.Apply({Report(kMemory, true), rig_.About("sst", pin)});
  EXPECT_FALSE(Evicted());
  rig_.Apply("sst", core::Unpin{pin});
  EXPECT_TRUE(Evicted());
}

}  // namespace
}  // namespace sluice::test
