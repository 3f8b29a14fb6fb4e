// A device that hangs, or has a sector that cannot be read.
#include "unit/store/rig.h"

namespace sluice::store {
namespace {

class BadDevice : public Rig {
 protected:
  BadDevice() {
    Start();
    Fill(1, 8);
    Evict(1);
  }

  bool Hangs() {
    store_->TakeNews();
    world_.RunFor(11s);
    return store_->TakeNews().flash_hung;
  }
};

TEST_F(BadDevice, ReadsFailWhileItHangs) {
  const wire::ReadBlocks read{Id(1), 0, kUsualBytes};
  flash_loop_->Pause();
  const std::uint64_t queued = peer_->Send(read);
  ASSERT_TRUE(Hangs());
  EXPECT_EQ(peer_->Await(queued).reply.outcome, DataOutcome::kFailed);
  EXPECT_EQ(peer_->OutcomeOf(read), DataOutcome::kFailed);

  flash_loop_->Resume();
  world_.RunFor(1s);
  EXPECT_FALSE(store_->TakeNews().flash_hung);
  EXPECT_THAT(peer_->answers, testing::IsEmpty());
  ExpectReadable(1, 8);
}

TEST_F(BadDevice, AReadThatIsInsideItIsAnsweredOnce) {
  flash_.before_read = [&] {
    flash_.before_read = nullptr;
    flash_loop_->Pause();
    EXPECT_TRUE(Hangs());
    world_.RunFor(1s);
    EXPECT_EQ(peer_->answers.size(), 1);
    peer_->answers.clear();
    flash_loop_->Resume();
  };
  peer_->Send(wire::ReadBlocks{Id(1), 0, kUsualBytes});
  ASSERT_TRUE(world_.RunUntil([&] { return !flash_.before_read; }));
  world_.RunFor(1s);
  EXPECT_THAT(peer_->answers, testing::IsEmpty());
}

TEST_F(BadDevice, AFragmentThatIsRebuiltWhileItHangsKeepsItsCopyThere) {
  flash_loop_->Pause();
  ASSERT_TRUE(Hangs());
  Fill(1, 8);
  ExpectReadable(1, 8);
  EXPECT_TRUE(Spilled(1));
}

TEST_F(BadDevice, ACopyThatCannotBeReadIsKeptUntilItsReplacementIsSynced) {
  flash_.disk.faults() = {.read_failure_percent = 100, .write_failure_percent = 100};
  world_.RunFor(20s);
  Fill(1, 8);
  world_.RunFor(20s);
  store_->Trim(Generation{1}, 0);
  EXPECT_EQ(Count(1, &HeldFragment::in_memory), 8);
  EXPECT_EQ(Count(1, &HeldFragment::on_flash), 0);

  flash_.disk.faults() = {.write_failure_percent = 100};
  std::ranges::fill(arena_, std::byte{0});
  Start();
  world_.RunFor(1s);
  ExpectReadable(1, 8);
}

TEST_F(BadDevice, ARecordOnABadSectorIsWrittenAgain) {
  flash_.bad_offset = 3 * kUsualBytes + kUsualBytes / 2;
  world_.RunFor(20s);
  ASSERT_EQ(Count(1, &HeldFragment::unreadable), 1);
  Fill(1, 8);
  Evict(1);
  EXPECT_EQ(Count(1, &HeldFragment::in_memory), 0);
  ExpectReadable(1, 8);
}

TEST_F(BadDevice, ABadSectorHidesOnlyItsOwnRecordFromARestart) {
  flash_.bad_offset = 3 * kUsualBytes + kUsualBytes / 2;
  Start();
  world_.RunFor(1min);
  for (std::uint32_t index = 0; index < 8; ++index) {
    EXPECT_EQ(peer_->OutcomeOf(wire::ReadBlocks{Id(1, index), 0, kUsualBytes}),
              index == 3 ? DataOutcome::kFailed : DataOutcome::kDone);
  }

  for (std::uint32_t index = 0; index < 3; ++index) store_->Drop(Id(1, index));
  flash_.bad_offset.reset();
  world_.RunFor(5s);
  EXPECT_TRUE(peer_->ReadsBack(Id(1, 3), kUsualBytes));
  store_->Drop(Generation{1});
  world_.RunFor(1s);
  EXPECT_EQ(flash_.disk.UsedBytes(), 0);
}

}  // namespace
}  // namespace sluice::store
