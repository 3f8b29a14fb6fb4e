// Whatever a node was doing when its flash showed a loss, it says so, and checks all the rest.
#include "unit/store/rig.h"

namespace sluice::store {
namespace {

using testing::Contains;

constexpr Generation kMet{1};
constexpr Generation kUntouched{2};
constexpr Generation kNew{3};
constexpr std::uint32_t kSuspectFragments = 8;  // One file.

// The second of two evicted steps has rotted, which only a check of the whole device can find.
class SuspectFlash : public Rig {
 protected:
  void SetUp() override {
    flash_rate_ = 10 * kMiB;
    scrub_period_ = 1h;
    Start();
    for (const std::uint64_t generation : {1, 2}) {
      Fill(generation, kSuspectFragments);
      Evict(generation);
    }
    ASSERT_EQ(files().size(), 2);
    ASSERT_TRUE(Damage(files().rbegin()->second, Id(2, kSuspectFragments - 1)));
    world_.RunFor(10s);
    ASSERT_FALSE(Suspect());
  }

  std::map<std::string, Bytes>& files() { return flash_.disk.files(); }
  sim::FakeDirectory::Faults& faults() { return flash_.disk.faults(); }

  void ReadAhead() { store_->ExpectReads({Id(1, 0), Id(1, 1)}); }
  void Spill() {
    Fill(3, 1);
    store_->SetSpillOrder({kNew});
  }
  bool Suspect() {
    const StoreNews news = store_->TakeNews();
    damaged_.insert(damaged_.end(), news.damaged.begin(), news.damaged.end());
    return news.flash_suspect;
  }
  void ExpectACheck() {
    ASSERT_TRUE(world_.RunUntil([&] { return Suspect(); }, 1s));
    store_->SetSpillOrder({});
    ASSERT_TRUE(world_.RunUntil([&] { return !Suspect(); }, 10s));
    EXPECT_THAT(damaged_, Contains(kUntouched));
  }

  std::vector<Generation> damaged_;
};

using DeletedFlash = Rig;

TEST_F(DeletedFlash, IsMissedLongBeforeThePassThatWouldReadIt) {
  Start();
  Fill(1, kSuspectFragments);
  Evict(1);
  flash_.disk.files().clear();
  const auto is_missed = [&] {
    const StoreNews news = store_->TakeNews();
    return news.flash_suspect || !news.damaged.empty();
  };
  EXPECT_TRUE(world_.RunUntil(is_missed, scrub_period_ / 5));
}

TEST_F(SuspectFlash, AReadAheadMeetsADeletedFile) {
  files().erase(files().begin());
  ReadAhead();
  ExpectACheck();
  EXPECT_THAT(damaged_, Contains(kMet));
}

TEST_F(SuspectFlash, AReadAheadMeetsAFileThatIsCutShort) {
  files().begin()->second.resize(kUsualBytes + kUsualBytes / 2);
  ReadAhead();
  ExpectACheck();
  EXPECT_THAT(damaged_, Contains(kMet));
}

TEST_F(SuspectFlash, AReadAheadMeetsAFileOfZeros) {
  std::ranges::fill(files().begin()->second, std::byte{0});
  ReadAhead();
  ExpectACheck();
  EXPECT_THAT(damaged_, Contains(kMet));
}

TEST_F(SuspectFlash, AReadAheadMeetsARottenByte) {
  ASSERT_TRUE(Damage(files().begin()->second, Id(1, 1)));
  ReadAhead();
  ExpectACheck();
  EXPECT_THAT(damaged_, Contains(kMet));
}

TEST_F(SuspectFlash, AReadAheadFails) {
  faults().read_failure_percent = 100;
  ReadAhead();
  ExpectACheck();
}

TEST_F(SuspectFlash, ASpillIsGoneWhenItIsReadBack) {
  flash_.lose_writes = true;
  Spill();
  ExpectACheck();
}

TEST_F(SuspectFlash, ASpillReadsBackWrong) {
  flash_.corrupt_writes = true;
  Spill();
  ExpectACheck();
}

TEST_F(SuspectFlash, ASpillCannotBeReadBack) {
  faults().read_failure_percent = 100;
  Spill();
  ExpectACheck();
}

TEST_F(SuspectFlash, ASpillSucceedsInAFolderThatWasEmptied) {
  files().clear();
  Spill();
  ExpectACheck();
}

TEST_F(SuspectFlash, AFreedStepsFileIsAlreadyGone) {
  files().erase(files().begin());
  store_->Drop(kMet);
  ExpectACheck();
}

TEST_F(SuspectFlash, WritesThatKeepFailingBringOneCheck) {
  faults().write_failure_percent = 100;
  Spill();
  ExpectACheck();
  store_->SetSpillOrder({kNew});
  EXPECT_FALSE(world_.RunUntil([&] { return Suspect(); }, 30s));

  flash_.lose_writes = true;
  faults() = {};
  EXPECT_TRUE(world_.RunUntil([&] { return Suspect(); }, 5s)) << "a missing file always counts";
}

TEST_F(SuspectFlash, ForAsLongAsTheDeviceHangs) {
  flash_loop_->Pause();
  EXPECT_FALSE(Suspect());
  world_.RunFor(1min);
  EXPECT_TRUE(Suspect());
  flash_loop_->Resume();
  world_.RunFor(1s);
  EXPECT_FALSE(Suspect());
}

TEST_F(SuspectFlash, AFullDiskAndOrdinaryWorkBringNone) {
  faults().capacity_bytes = 0;
  Spill();
  EXPECT_FALSE(world_.RunUntil([&] { return Suspect(); }, 10s));
  faults() = {};
  ReadAhead();
  EXPECT_FALSE(world_.RunUntil([&] { return Suspect(); }, 10s));
  EXPECT_TRUE(Spilled(3));
  store_->Drop(kMet);
  EXPECT_FALSE(world_.RunUntil([&] { return Suspect(); }, 10s));
}

}  // namespace
}  // namespace sluice::store
