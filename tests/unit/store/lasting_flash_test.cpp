// A copy on flash is relied on only if it is good, and a restart would find it.
#include "unit/store/rig.h"

namespace sluice::store {
namespace {

constexpr Generation kStep{1};
constexpr std::uint32_t kFragments = 8;  // One file.

class LastingFlash : public Rig {
 protected:
  void SetUp() override {
    Start();
    Fill(1, kFragments);
  }

  void Spill() {
    store_->SetSpillOrder({kStep});
    ASSERT_TRUE(world_.RunUntil([&] { return Spilled(1); }));
    store_->SetSpillOrder({});
  }
  Bytes& file() { return flash_.disk.files().begin()->second; }
  bool Suspect() { return store_->TakeNews().flash_suspect; }
  void AwaitACheck() {
    ASSERT_TRUE(world_.RunUntil([&] { return Suspect(); }, 1min));
    ASSERT_TRUE(world_.RunUntil([&] { return !Suspect(); }, 1min));
  }
  void Reboot() {
    std::ranges::fill(arena_, std::byte{0});
    Start();
    world_.RunFor(1s);
  }
};

TEST_F(LastingFlash, ASuspectDeviceIsReadBeforeMemoryIsGivenUp) {
  flash_rate_ = kMiB;
  Start();
  Spill();
  for (const std::uint32_t index : {0, 3, 7}) ASSERT_TRUE(Damage(file(), Id(1, index)));
  ASSERT_TRUE(world_.RunUntil([&] { return Suspect(); }, 1min));
  store_->Trim(kStep, 0);
  world_.RunFor(1min);
  EXPECT_EQ(Count(1, &HeldFragment::in_memory), 3);
  ExpectReadable(1, kFragments);
}

TEST_F(LastingFlash, ABadFirstSectorCostsOnlyItsOwnRecordAtTheNextStart) {
  Evict(1);
  std::ranges::fill(std::span(file()).first(io::kDirectAlignment), std::byte{0});
  AwaitACheck();
  Reboot();
  EXPECT_EQ(Count(1, &HeldFragment::on_flash), kFragments - 1);
}

TEST_F(LastingFlash, BadMarksAreMendedBeforeABadRecordHidesThoseBehindIt) {
  Evict(1);
  const auto marks = std::span(file()).subspan(kRecordHeaderBytes, 64);
  std::ranges::fill(marks, std::byte{0});
  AwaitACheck();
  ASSERT_TRUE(Damage(file(), Id(1, 0)));
  Reboot();
  EXPECT_EQ(Count(1, &HeldFragment::on_flash), kFragments - 1);
}

TEST_F(LastingFlash, RecordsWhoseMarksCannotBeMendedAreToBeRebuilt) {
  Evict(1);
  std::ranges::fill(std::span(file()).first(io::kDirectAlignment), std::byte{0});
  flash_.disk.faults().write_failure_percent = 100;
  AwaitACheck();
  EXPECT_EQ(Count(1, &HeldFragment::unreadable), kFragments - 1);
  EXPECT_TRUE(peer_->ReadsBack(Id(1, 1), kUsualBytes));
}

TEST_F(LastingFlash, AfterARestartTheStepThatIsAskedForIsFoundFirst) {
  Evict(1);
  for (std::uint64_t generation = 2; generation <= 30; ++generation) {
    Fill(generation, kFragments);
    Evict(generation);
  }
  flash_rate_ = 2 * kMiB;  // A step a second.
  Start();
  EXPECT_FALSE(peer_->ReadsBack(Id(3, 0), kUsualBytes));
  world_.RunFor(3s);
  EXPECT_TRUE(peer_->ReadsBack(Id(3, 0), kUsualBytes));
  EXPECT_TRUE(store_->Scanning(Generation{1}));
}

TEST_F(LastingFlash, SpillsLeaveTheRoomThatTheyAreToldTo) {
  flash_.disk.faults().capacity_bytes = 10 * kMiB;
  store_->LeaveDiskRoom(5 * kMiB);
  Fill(1, 5 * kFragments);
  store_->SetSpillOrder({kStep});
  world_.RunFor(10s);
  EXPECT_EQ(Count(1, &HeldFragment::on_flash), 2 * kFragments);
  const StoreNews news = store_->TakeNews();
  EXPECT_FALSE(news.flash_suspect);
  EXPECT_EQ(news.flash_error.value().code, Code::kBackpressure);
}

}  // namespace
}  // namespace sluice::store
