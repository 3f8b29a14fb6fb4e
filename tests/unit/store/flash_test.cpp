#include "store/flash/segment.h"
#include "unit/store/rig.h"

namespace sluice::store {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Generation kFirst{1};
constexpr Generation kSecond{2};
constexpr wire::ReadBlocks kFirstBlock{{kFirst, PutId{9}, 0}, 0, 4096};

class FlashTest : public Rig {
 protected:
  FlashTest() { Start(); }

  sim::FakeDirectory& disk() { return flash_.disk; }
  void StartWithEvicted(std::uint32_t count, std::uint32_t length = kUsualBytes) {
    Start();
    Fill(1, count, length);
    Evict(1);
  }
  // Nothing leaves memory while `fault` lasts, retries are few, and all is well afterwards.
  template <class Fault>
  void ExpectSpillOutlasts(Fault& fault, Fault value) {
    fault = value;
    Fill(1, 20);
    store_->SetSpillOrder({kFirst});
    world_.RunFor(30s);
    store_->Trim(kFirst, 0);
    EXPECT_EQ(Count(1, &HeldFragment::in_memory), 20);
    EXPECT_THAT(usage().flash_errors, testing::AllOf(testing::Gt(0), testing::Lt(25)));
    EXPECT_EQ(disk().UsedBytes(), 0);

    fault = {};
    Evict(1);
    EXPECT_EQ(usage().memory_used, 0);
    EXPECT_EQ(usage().flash_used, disk().UsedBytes());
    ExpectReadable(1, 20);
  }
};

TEST_F(FlashTest, WritesOnlyWhatIsOrderedAndNothingTwice) {
  Fill(1, 20);
  Fill(2, 5);
  world_.RunFor(1s);
  EXPECT_EQ(disk().counts().writes, 0);

  store_->SetSpillOrder({kFirst, kFirst});
  world_.RunFor(1s);
  EXPECT_THAT(store_->TakeNews().spilled, ElementsAre(kFirst));
  Fill(1, 22);  // Two arrive late.
  world_.RunFor(1s);
  EXPECT_TRUE(Spilled(1));
  Start();
  store_->SetSpillOrder({kFirst});
  world_.RunFor(1s);
  EXPECT_EQ(Count(2, &HeldFragment::on_flash), 0);
  EXPECT_LT(disk().counts().written_bytes, 23 * kUsualBytes);
}

TEST_F(FlashTest, FilesThatShareANumberAreAllKept) {
  StartWithEvicted(20);
  const auto files = std::exchange(disk().files(), {});
  ASSERT_GT(files.size(), 1);
  for (const auto& [name, contents] : files) {
    const SegmentName own = SegmentName::Parse(name).value();
    disk().files()[SegmentName{1, own.newest, own.number}.ToString()] = contents;
  }
  arena_.assign(arena_.size(), {});
  Start();
  world_.RunFor(3s);
  EXPECT_EQ(disk().files().size(), files.size());
  ExpectReadable(1, 20);
  store_->Drop(kFirst);
  world_.RunFor(3s);
  EXPECT_THAT(disk().files(), IsEmpty());
}

TEST_F(FlashTest, SpillsInTheOrderGiven) {
  Fill(1, 16);
  Fill(2, 16);
  store_->SetSpillOrder({kSecond, kFirst});
  ASSERT_TRUE(world_.RunUntil([&] { return Spilled(2); }));
  EXPECT_EQ(Count(1, &HeldFragment::on_flash), 0);
}

TEST_F(FlashTest, TrimTakesOnlyWhatIsOnFlashAndNoMoreThanAsked) {
  Fill(1, 10);
  store_->Trim(kFirst, 0);
  EXPECT_EQ(Count(1, &HeldFragment::in_memory), 10);
  store_->SetSpillOrder({kFirst});
  world_.RunFor(1s);
  store_->Trim(kFirst, 4 * StoredBytes(kUsualBytes) + 1);
  EXPECT_EQ(usage().memory_used, 4 * StoredBytes(kUsualBytes));
  ExpectReadable(1, 10);
}

TEST_F(FlashTest, SmallBuffersShareLargeWritesAndSpaceComesBack) {
  std::vector<Generation> order;
  for (std::uint64_t generation = 1; generation <= 500; ++generation) {
    Fill(generation, 2, 4096);
    order.push_back(Generation{generation});
    store_->SetSpillOrder(order);
    world_.RunFor(50us);
  }
  world_.RunFor(1s);
  EXPECT_EQ(usage().spilled_bytes, 1000 * StoredBytes(4096));
  EXPECT_LE(disk().counts().writes, 3);

  for (const Generation generation : order) store_->Drop(generation);
  world_.RunFor(1s);
  EXPECT_THAT(disk().files(), IsEmpty());
  EXPECT_EQ(usage().flash_used, 0);
}

TEST_F(FlashTest, ABacklogIsReadBackOnceByTwoReaders) {
  for (const std::uint32_t length : {1000U, 4096U, 70'000U, kUsualBytes}) {
    const std::uint32_t count = 4 * kMiB / length;
    StartWithEvicted(count, length);
    const auto other = Connect();
    for (std::uint32_t index = 0; index < count; ++index) {
      ASSERT_TRUE(peer_->ReadsBack(Id(1, index), length) && other->ReadsBack(Id(1, index), length));
    }
    EXPECT_LE(usage().flash_read_bytes, usage().flash_used) << length;
    EXPECT_LT(usage().flash_read_bytes, count * length * 3 / 2) << length;
    store_->Drop(kFirst);
    world_.RunFor(1s);
  }
}

TEST_F(FlashTest, AReadFetchesOnlyThePagesThatItNeeds) {
  StartWithEvicted(1, kMaxFragmentBytes);
  EXPECT_EQ(peer_->OutcomeOf(wire::ReadBlocks{Id(1), 512 * kKiB, 4096}), DataOutcome::kDone);
  EXPECT_LE(usage().flash_read_bytes, 5 * io::kDirectAlignment);
}

TEST_F(FlashTest, SpillKeepsToTheRateAndReachesIt) {
  flash_rate_ = 10 * kMiB;
  Start();
  for (std::uint64_t generation = 1; generation <= 10; ++generation) {
    Fill(generation, 40);
    Evict(generation);
    store_->Drop(Generation{generation});
  }
  const std::chrono::duration<double> took = world_.Now() - sim::World(1).Now();
  EXPECT_NEAR(10.0 * 40 * kUsualBytes / took.count() / flash_rate_, 1, 0.04);
}

TEST_F(FlashTest, ASpillThatNobodyWaitsForLeavesTheDeviceToReads) {
  flash_rate_ = 10 * kMiB;
  StartWithEvicted(48);
  Fill(2, 48);
  world_.RunFor(1s);
  std::uint64_t last = 0;
  for (std::uint32_t read = 0; read < 48; ++read) {
    last = peer_->Send(wire::ReadBlocks{Id(1, read), 0, kUsualBytes});
  }
  peer_->Await(last - 47);
  store_->SetSpillOrder({kSecond});
  peer_->Await(last);
  EXPECT_LE(Count(2, &HeldFragment::on_flash), 8) << "one segment, after the last read";
  EXPECT_TRUE(world_.RunUntil([&] { return Spilled(2); }, 2s));
}

TEST_F(FlashTest, ReadsComeFirstButHurriedSpillsGoOn) {
  flash_rate_ = 10 * kMiB;
  StartWithEvicted(48);
  store_->HurrySpills(true);
  Fill(2, 48);
  store_->SetSpillOrder({kSecond});
  const std::uint64_t spilled_before = usage().spilled_bytes;
  const Instant started = world_.Now();
  std::uint64_t last = 0;
  for (std::uint32_t read = 0; read < 96; ++read) {
    last = peer_->Send(wire::ReadBlocks{Id(1, read % 48), 0, kUsualBytes});
  }
  peer_->Await(last);
  const std::uint64_t spilled = usage().spilled_bytes - spilled_before;
  EXPECT_GT(spilled, usage().flash_read_bytes / 5);
  EXPECT_LT(spilled, usage().flash_read_bytes / 2);
  const std::chrono::duration<double> took = world_.Now() - started;
  EXPECT_NEAR((spilled + usage().flash_read_bytes) / took.count() / flash_rate_, 1, 0.1);
}

TEST_F(FlashTest, FilesStayWithinTheLimitAndSpillingResumesWhenThereIsRoom) {
  flash_bytes_ = 3 * kMiB;
  scrub_period_ = 1h;
  StartWithEvicted(8);
  Fill(2, 8);
  store_->SetSpillOrder({kSecond});
  const std::uint64_t events = world_.events();
  world_.RunFor(1min);
  EXPECT_LT(world_.events() - events, 20);
  EXPECT_EQ(Count(2, &HeldFragment::on_flash), 3);
  EXPECT_LE(disk().UsedBytes(), flash_bytes_);

  store_->Drop(kFirst);
  EXPECT_TRUE(world_.RunUntil([&] { return Spilled(2); }, 1s));
}

TEST_F(FlashTest, FailingWritesCostNoByte) {
  ExpectSpillOutlasts<std::uint64_t>(disk().faults().write_failure_percent, 100);
}

TEST_F(FlashTest, SilentlyCorruptedWritesCostNoByte) {
  ExpectSpillOutlasts(flash_.corrupt_writes, true);
}

TEST_F(FlashTest, WritesThatCannotBeReadBackCostNoByte) {
  ExpectSpillOutlasts<std::uint64_t>(disk().faults().read_failure_percent, 100);
}

TEST_F(FlashTest, AHungDeviceHoldsUpOnlyReadsFromFlash) {
  StartWithEvicted(1);
  flash_loop_->Pause();
  std::vector<std::unique_ptr<Peer>> waiting(20);
  for (auto& peer : waiting) {
    peer = Connect();
    peer->Send(wire::ReadBlocks{Id(1), 0, kUsualBytes});
  }
  world_.RunFor(1min);
  EXPECT_EQ(peer_->Put(Id(2), kUsualBytes), DataOutcome::kDone);
  EXPECT_EQ(peer_->OutcomeOf(Every(Id(2), 0, 64, 2048, 128)), DataOutcome::kDone);
  flash_loop_->Resume();
  for (auto& peer : waiting) EXPECT_TRUE(peer->Await(1).body == BodyOf(Id(1), kUsualBytes));
}

TEST_F(FlashTest, ABadCopyInMemoryIsNotSpilled) {
  Fill(1, 3);
  ASSERT_TRUE(Damage(arena_, Id(1, 2)));
  Evict(1);
  EXPECT_THAT(store_->TakeNews().damaged, ElementsAre(kFirst));
  EXPECT_EQ(Count(1, &HeldFragment::on_flash), 2);
  ExpectReadable(1, 2);
}

TEST_F(FlashTest, ABadCopyOnFlashIsDiscardedButNotForOneGarbledRead) {
  StartWithEvicted(2);
  flash_.garble_next_read = true;
  EXPECT_TRUE(peer_->ReadsBack(Id(1, 1), kUsualBytes));
  EXPECT_THAT(store_->TakeNews().damaged, IsEmpty());

  ASSERT_TRUE(Damage(disk().files().begin()->second, Id(1)));
  EXPECT_EQ(peer_->OutcomeOf(kFirstBlock), DataOutcome::kAbsent);
  EXPECT_THAT(store_->TakeNews().damaged, ElementsAre(kFirst));
  EXPECT_EQ(Count(1, &HeldFragment::on_flash), 1);
}

TEST_F(FlashTest, ReadErrorsAskForRepairButNeverProveLoss) {
  StartWithEvicted(2);
  disk().faults().read_failure_percent = 100;
  for (std::uint32_t read = 0; read < 600; ++read) {
    ASSERT_EQ(peer_->OutcomeOf(wire::CheckFragment{Id(1, read % 2)}), DataOutcome::kFailed);
  }
  EXPECT_THAT(store_->TakeNews().damaged, ElementsAre(kFirst));
  EXPECT_EQ(Count(1, &HeldFragment::unreadable), 2);

  Fill(1, 1);
  ExpectReadable(1, 1);
  disk().faults() = {};
  ExpectReadable(1, 2);
  EXPECT_EQ(Count(1, &HeldFragment::unreadable), 0);
}

TEST_F(FlashTest, OneRequestIsEnoughToFindACopyUnreadable) {
  StartWithEvicted(2);
  disk().faults().read_failure_percent = 100;
  EXPECT_EQ(peer_->OutcomeOf(kFirstBlock), DataOutcome::kFailed);
  EXPECT_THAT(store_->TakeNews().damaged, ElementsAre(kFirst));
  EXPECT_GE(Count(1, &HeldFragment::unreadable), 1);
}

TEST_F(FlashTest, OneBadReadHasAllOfFlashCheckedAtOnce) {
  flash_rate_ = 10 * kMiB;
  scrub_period_ = 1h;
  StartWithEvicted(16);
  Fill(2, 16);
  Evict(2);
  ASSERT_TRUE(Damage(disk().files().begin()->second, Id(1)));
  ASSERT_TRUE(Damage(disk().files().rbegin()->second, Id(2, 15)));
  EXPECT_FALSE(store_->TakeNews().flash_suspect);

  EXPECT_EQ(peer_->OutcomeOf(kFirstBlock), DataOutcome::kAbsent);
  EXPECT_TRUE(store_->TakeNews().flash_suspect);
  EXPECT_TRUE(peer_->ReadsBack(Id(1, 1), kUsualBytes));
  EXPECT_TRUE(store_->TakeNews().flash_suspect) << "reads do not wait for the check";
  EXPECT_TRUE(world_.RunUntil([&] { return !store_->TakeNews().flash_suspect; }, 2s));
  EXPECT_EQ(Count(1, &HeldFragment::on_flash), 15);
  EXPECT_EQ(Count(2, &HeldFragment::on_flash), 15);
}

TEST_F(FlashTest, IdleFlashIsScrubbedGently) {
  flash_rate_ = 10 * kMiB;
  StartWithEvicted(16);
  const std::uint64_t before = disk().counts().read_bytes;
  world_.RunFor(100s);
  EXPECT_LT(disk().counts().read_bytes - before, 3 * flash_rate_);
  EXPECT_EQ(usage().flash_read_bytes, 0);

  ASSERT_TRUE(Damage(disk().files().rbegin()->second, Id(1, 15)));
  EXPECT_TRUE(world_.RunUntil([&] { return Count(1, &HeldFragment::on_flash) == 15; }, 30s));
}

TEST_F(FlashTest, TheScrubIsNotFooledByCaches) {
  StartWithEvicted(1);
  ExpectReadable(1, 1);
  ASSERT_TRUE(Damage(disk().files().begin()->second, Id(1)));
  EXPECT_TRUE(world_.RunUntil([&] { return Count(1, &HeldFragment::on_flash) == 0; }, 30s));
}

TEST_F(FlashTest, ABadCopyOfWhatIsStillInMemoryIsWrittenAgain) {
  Fill(1, 2);
  store_->SetSpillOrder({kFirst});
  ASSERT_TRUE(world_.RunUntil([&] { return Spilled(1); }));
  disk().faults().read_failure_percent = 100;
  ASSERT_TRUE(world_.RunUntil([&] { return Count(1, &HeldFragment::on_flash) == 0; }, 30s));
  disk().faults() = {};
  Evict(1);
  ExpectReadable(1, 2);
}

TEST_F(FlashTest, AFileThatIsDeletedOrCutShortProvesItsFragmentsGone) {
  StartWithEvicted(16);
  disk().files().erase(disk().files().begin());
  disk().files().begin()->second.resize(kMiB + kUsualBytes / 2);
  EXPECT_EQ(peer_->OutcomeOf(kFirstBlock), DataOutcome::kAbsent);
  EXPECT_EQ(peer_->OutcomeOf(wire::CheckFragment{Id(1, 15)}), DataOutcome::kAbsent);
  EXPECT_TRUE(peer_->ReadsBack(Id(1, 8), kUsualBytes));
}

TEST_F(FlashTest, AFileThatIsDeletedDuringTheScanProvesItsFragmentsGone) {
  StartWithEvicted(16);
  Start();
  disk().files().erase(disk().files().begin());
  world_.RunFor(1s);
  EXPECT_EQ(peer_->OutcomeOf(kFirstBlock), DataOutcome::kAbsent);
}

TEST_F(FlashTest, ARestartFindsRecordsWhoseMarksHaveRotted) {
  StartWithEvicted(8);
  std::ranges::fill(std::span(disk().files().begin()->second).first(1280), std::byte{0});
  Start();
  ExpectReadable(1, 8);
}

TEST_F(FlashTest, AFullDiskIsNews) {
  disk().faults().capacity_bytes = 0;
  Fill(1, 1);
  store_->SetSpillOrder({kFirst});
  world_.RunFor(1s);
  EXPECT_THAT(store_->TakeNews().flash_error.value().message, testing::HasSubstr("No space"));
}

TEST_F(FlashTest, AFileThatCannotBeRemovedCountsUntilItIs) {
  StartWithEvicted(1);
  flash_.unreachable = true;
  store_->Drop(kFirst);
  world_.RunFor(10s);
  EXPECT_GT(usage().flash_used, 0);
  flash_.unreachable = false;
  world_.RunFor(3s);
  EXPECT_EQ(usage().flash_used + disk().UsedBytes(), 0);
}

TEST_F(FlashTest, ARestartWithoutTheArenaKeepsWhatVerifiesAndRemovesLeftovers) {
  StartWithEvicted(8);
  Bytes& segment = disk().files().begin()->second;
  segment.erase(segment.end() - 5000, segment.end());
  ASSERT_TRUE(Damage(segment, Id(1, 6)));
  disk().files()["segment-7-1"] = DataOf(Id(1), 3 * kMiB);
  disk().files()["segment-8-1"] = {};
  disk().files()["segment-9-1.part"] = segment;
  disk().files()["notes"] = Bytes(10);
  arena_.assign(arena_.size(), {});
  Start();
  EXPECT_TRUE(store_->Scanning(Generation{1}));
  world_.RunFor(1s);
  EXPECT_FALSE(store_->Scanning(Generation{1}));
  EXPECT_TRUE(disk().files().contains("segment-7-1")) << "it may be a copy in the making";
  EXPECT_TRUE(disk().files().contains("segment-8-1"));
  store_->RemoveDamagedFiles(store_->TakeNews().damaged_files);
  world_.RunFor(1s);
  EXPECT_THAT(disk().files(), ElementsAre(testing::Key("notes"), testing::Key("segment-1-1")));
  EXPECT_EQ(Count(1, &HeldFragment::on_flash), 6);
  Fill(2, 8);
  Evict(2);
  ExpectReadable(1, 6);
  ExpectReadable(2, 8);
}

TEST_F(FlashTest, ReadsAndTheScanAfterARestartBothGoOn) {
  constexpr std::uint64_t kNewest = 6;
  for (std::uint64_t generation = 1; generation <= kNewest; ++generation) {
    Fill(generation, 40);
    Evict(generation);
  }
  flash_rate_ = 4 * kMiB;
  Start();
  const FragmentId found_first = Id(kNewest, 39);
  ASSERT_TRUE(peer_->ReadsBack(found_first, kUsualBytes));
  EXPECT_TRUE(store_->Scanning(kFirst));

  // A read is always waiting, and a full arena caches none of them.
  for (std::uint32_t index = 0; Insert(*store_, Id(9, index), kUsualBytes);) ++index;
  std::uint32_t sent = 0;
  const auto send = [&] {
    return peer_->Send(wire::ReadBlocks{Id(kNewest, 39 - sent++ % 40), 0, kUsualBytes});
  };
  constexpr std::uint32_t kWaiting = 32;
  while (sent < kWaiting) send();
  while (sent < 1000 && store_->Scanning(kFirst)) peer_->Await(send() - kWaiting);
  EXPECT_FALSE(store_->Scanning(kFirst));
}

TEST_F(FlashTest, ADeviceThatFailsDuringARestartProvesNoLossAndIsTriedAgain) {
  StartWithEvicted(20);
  flash_.unreachable = true;
  disk().faults().read_failure_percent = 100;
  Start();
  EXPECT_EQ(peer_->OutcomeOf(kFirstBlock), DataOutcome::kFailed);
  flash_.unreachable = false;
  world_.RunFor(10s);
  EXPECT_EQ(peer_->OutcomeOf(kFirstBlock), DataOutcome::kFailed);
  EXPECT_EQ(peer_->OutcomeOf(wire::CheckFragment{Id(2)}), DataOutcome::kAbsent);

  disk().faults() = {};
  world_.RunFor(3s);
  EXPECT_THAT(store_->TakeNews().written, ElementsAre(kFirst));
  ExpectReadable(1, 20);
  EXPECT_EQ(peer_->OutcomeOf(wire::CheckFragment{Id(1, 99)}), DataOutcome::kAbsent);
}

}  // namespace
}  // namespace sluice::store
