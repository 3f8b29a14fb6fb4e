// A backlog on slow flash must not hold up the protection of steps that are in memory, nor
// mislead admission.
#include <ranges>

#include "core/cluster/room.h"
#include "core/views.h"
#include "sim/staged/user.h"
#include "store/store.h"

namespace sluice::sim {
namespace {

constexpr Step kBacklogSteps = 60;

Plan WithBacklog() {
  Plan plan = PlanFor(4, kBacklogSteps);
  plan.streams[0].declaration.queue_limit = 0;
  plan.streams[0].producer_pace = 1ms;
  plan.arena_bytes = 256 * kKiB;
  plan.flash_bytes = 16 * kMiB;
  plan.flash_bytes_per_s = 64 * kKiB;
  plan.call_timeout = 3s;  // Only puts that cannot wait are worth flash this slow.
  return plan;
}

class SlowFlash : public testing::Test {
 protected:
  void SetUp() override {
    rig_.history.holding = true;
    ASSERT_TRUE(rig_.Await(
        [&] { return StagedSteps().size() == kBacklogSteps && Newest().complete(); }, 120s));
    ASSERT_TRUE(rig_.Run(10s));
    ASSERT_GT(victim().node->Usage().flash_used, 15 * rig_.plan.flash_bytes_per_s);
    ASSERT_EQ(Newest().ShareOf(victim().id).evicted, 0);
  }

  Machine& victim() { return rig_.cluster.machines()[3]; }
  const decltype(core::State::steps)& StagedSteps() {
    static const decltype(core::State::steps) kNone;
    const Machine& witness = rig_.cluster.machines()[0];
    return witness.node ? witness.node->ledger().state().steps : kNone;
  }
  const core::StagedStep& Newest() { return StagedSteps().rbegin()->second; }
  bool VictimHolds(const core::StagedStep& staged) {
    std::uint64_t bytes = 0;
    for (const auto& fragment : victim().node->store().Inventory(staged.generation)) {
      bytes += StoredBytes(fragment.length);
    }
    return bytes == staged.ShareOf(victim().id).bytes;
  }
  bool VictimHoldsAll() {
    return std::ranges::all_of(std::views::values(StagedSteps()),
                               [&](const core::StagedStep& staged) { return VictimHolds(staged); });
  }

  Rig rig_{WithBacklog(), 1};
};

TEST_F(SlowFlash, AWipedNodeRebuildsFromMemoryFirst) {
  rig_.cluster.Kill(victim());
  ++victim().data_losses;
  victim().disk = rig_.cluster.BlankDisk();
  rig_.cluster.Start(victim());
  EXPECT_TRUE(rig_.Await([&] { return VictimHolds(Newest()); }, 3s));
  EXPECT_TRUE(rig_.Await([&] { return VictimHoldsAll(); }, 300s));
}

TEST_F(SlowFlash, AdmissionCountsRebuiltFragmentsForAsLongAsFlashRefusesThem) {
  const auto room = [&] { return core::FreeRoom(rig_.Leader().node->ledger().state()).all; };
  const auto free_memory = [&] {
    std::int64_t bytes = 0;
    for (const Machine& machine : rig_.cluster.machines()) {
      const NodeUsage usage = machine.node->Usage();
      bytes += static_cast<std::int64_t>(usage.memory_capacity - usage.memory_used);
    }
    return bytes;
  };
  rig_.cluster.Kill(victim());
  ++victim().data_losses;
  victim().disk = rig_.cluster.BlankDisk();
  for (Machine& one : rig_.cluster.machines()) one.disk.flash.faults().write_failure_percent = 100;
  rig_.cluster.Start(victim());
  ASSERT_TRUE(rig_.Run(60s));
  ASSERT_FALSE(VictimHoldsAll());
  EXPECT_LE(room(), free_memory());

  for (Machine& one : rig_.cluster.machines()) one.disk.flash.faults() = {};
  ASSERT_TRUE(rig_.Await([&] { return VictimHoldsAll(); }, 300s));
  ASSERT_TRUE(rig_.Run(10s));
  EXPECT_LE(room(), free_memory());
  EXPECT_GT(room(), free_memory() * 8 / 10);
}

TEST_F(SlowFlash, ARestartedNodeJoinsBeforeItHasReadItsFlashAndRebuildsNothing) {
  rig_.cluster.Kill(victim());
  rig_.cluster.Start(victim());
  ASSERT_TRUE(rig_.Run(1s));
  EXPECT_EQ(victim().node->ledger().state().nodes[3].state(), NodeState::kRecovering);
  EXPECT_TRUE(VictimHolds(Newest()));
  EXPECT_FALSE(VictimHoldsAll());
  EXPECT_TRUE(rig_.Await([&] { return VictimHoldsAll(); }, 60s));
  EXPECT_EQ(victim().node->Usage().repaired_bytes, 0);
}

// The reader takes one break, and otherwise keeps up.
Duration RunWithBreak(std::uint64_t flash_bytes, std::uint64_t flash_bytes_per_s, Duration pause) {
  Plan plan = PlanFor(4, kBacklogSteps);
  plan.streams[0].declaration.queue_limit = 0;
  plan.arena_bytes = 256 * kKiB;
  plan.flash_bytes = flash_bytes;
  plan.flash_bytes_per_s = flash_bytes_per_s;
  Rig rig(plan, 1);
  EXPECT_TRUE(rig.Await([&] { return rig.StepsRead() >= 2; }, 60s));
  const Instant began = rig.world.Now();
  rig.history.holding = true;
  EXPECT_TRUE(rig.Run(pause));
  rig.history.holding = false;
  EXPECT_TRUE(rig.Await([&] { return rig.StepsRead() == kBacklogSteps; }, 600s));
  return rig.world.Now() - began;
}

TEST(ABreak, CostsUnderATenthMoreWithAnyFlashAndLessWithQuickFlash) {
  for (const Duration pause : {3s, 15s, 35s, 45s}) {
    const Duration without = RunWithBreak(0, 0, pause);
    for (std::uint64_t rate = 4 * kKiB; rate <= kMiB; rate *= 2) {
      const Duration with = RunWithBreak(16 * kMiB, rate, pause);
      EXPECT_LT(with, rate == kMiB ? without : without * 11 / 10)
          << rate << " bytes a second, and a break of " << pause / 1s << " s";
    }
  }
}

// The reader has read step 0, and flash is far slower than the model, whose puts can wait long.
class AWaitingReader : public testing::Test {
 protected:
  static constexpr Step kBeyondMemory = 20;

  static Plan Slow() {
    Plan plan = WithBacklog();
    plan.flash_bytes_per_s = 16 * kKiB;
    plan.streams.clear();
    return plan;
  }
  void SetUp() override {
    ASSERT_TRUE(PutThrough(0));
    analysis_.Release(test::Must(analysis_.Wait(analysis_.StartOpen(reader_, 0))));
  }

  // False if it takes over a minute, which is twice as long as flash takes to write them all.
  bool PutThrough(Step last, const std::vector<ConsumerGroup>& groups = {{"g", 1}}) {
    const Instant deadline = users_.world.Now() + 1min;
    const Declaration declaration{.arrays = {{"a", DType::kUint8, {bytes_.size()}}},
                                  .consumers = groups};
    for (; next_ <= last; ++next_) {
      const client::PutCall call{next_,
                                 client::Schema::Of(declaration).value(),
                                 {{"a", {{0}, {bytes_.size()}}, DType::kUint8, bytes_.data()}}};
      put_ = model_.Start(1h, &client::Session::Put, writer_, call);
      if (!users_.world.RunUntil([&] { return put_.done(); }, deadline - users_.world.Now()))
        return false;
      test::Must(put_.result->value());
    }
    return true;
  }

  const Bytes bytes_ = Bytes(64 * kKiB);
  Users users_{1, Slow()};
  User model_ = users_.Connect("model");
  User analysis_ = users_.Connect("analysis");
  User::WriterPtr writer_ = model_.OpenWriter("s");
  User::ReaderPtr reader_ = User::OpenReader("s");
  Step next_ = 0;
  Call<void> put_;
};

TEST_F(AWaitingReader, IsTakenToBeOnABreakIfItOpensNothing) {
  EXPECT_FALSE(PutThrough(kBeyondMemory));
}

TEST_F(AWaitingReader, GetsTheStepThatItHasOpenedHoweverFarAhead) {
  const auto open = analysis_.StartOpen(reader_, kBeyondMemory, 1h);
  ASSERT_TRUE(PutThrough(kBeyondMemory));
  EXPECT_TRUE(analysis_.Wait(open));
}

TEST_F(AWaitingReader, DoesNotExcuseAGroupThatHasNeverCome) {
  EXPECT_TRUE(PutThrough(kBeyondMemory, {{"archive", 1}}));
}

TEST_F(AWaitingReader, GetsTheStepThatIsAlreadyWaitingForRoom) {
  ASSERT_FALSE(PutThrough(kBeyondMemory));
  EXPECT_TRUE(analysis_.Wait(analysis_.StartOpen(reader_, next_, 3s)));
}

}  // namespace
}  // namespace sluice::sim
