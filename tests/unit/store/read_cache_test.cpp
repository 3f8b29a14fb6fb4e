#include "unit/store/rig.h"

namespace sluice::store {
namespace {

// Several times what the page cache holds.
constexpr std::uint32_t kCachedFragments = 32;

class ReadCacheTest : public Rig {
 protected:
  ReadCacheTest() {
    Start();
    Fill(1, kCachedFragments);
    Evict(1);
    std::ranges::fill(arena_, std::byte{});  // So that only cached copies can be found there.
    Start();
  }

  // One of four readers, each of which wants a quarter of every row.
  void ReadColumn(std::int64_t column) {
    for (std::uint32_t index = 0; index < kCachedFragments; ++index) {
      const auto selection = Every(Id(1, index), column * 64, 64, kUsualBytes / 256, 256);
      ASSERT_TRUE(peer_->Ask(selection).body == Selected(selection, kUsualBytes));
    }
  }
  std::uint32_t FillUp(std::uint64_t generation, std::uint32_t length) {
    std::uint32_t count = 0;
    while (Insert(*store_, Id(generation, count), length)) ++count;
    return count;
  }
};

TEST_F(ReadCacheTest, ReadersThatCutAcrossRecordsFetchEachOnce) {
  for (std::int64_t column = 0; column < 4; ++column) ReadColumn(column);
  EXPECT_LE(usage().flash_read_bytes, usage().flash_used);
}

TEST_F(ReadCacheTest, ARecordThatIsHalfReadOutlastsThoseThatAreFinished) {
  const std::uint32_t count = FillUp(2, kUsualBytes);
  for (std::uint32_t index = count - 4; index < count; ++index) store_->Drop(Id(2, index));
  const auto read_half = [&](std::uint32_t index, std::int64_t half) {
    return peer_->OutcomeOf(Every(Id(1, index), half * 64, 64, kUsualBytes / 128, 128));
  };
  ASSERT_EQ(read_half(0, 0), DataOutcome::kDone);
  for (std::uint32_t index = 1; index < kCachedFragments; ++index) {
    for (const std::int64_t half : {0, 1}) ASSERT_EQ(read_half(index, half), DataOutcome::kDone);
  }
  ASSERT_EQ(read_half(0, 1), DataOutcome::kDone);
  EXPECT_LE(usage().flash_read_bytes, usage().flash_used);
}

TEST_F(ReadCacheTest, WorksInScatteredRoom) {
  const std::uint32_t count = FillUp(2, 10'000);
  for (std::uint32_t index = 0; index < count; index += 2) store_->Drop(Id(2, index));
  ExpectReadable(1, kCachedFragments / 2);
  const std::uint64_t fetched = usage().flash_read_bytes;
  ExpectReadable(1, kCachedFragments / 2);
  EXPECT_EQ(usage().flash_read_bytes, fetched);
}

TEST_F(ReadCacheTest, ThinReadsAreNotWidened) {
  for (std::uint32_t index = 0; index < kCachedFragments; ++index) {
    const auto selection = Every(Id(1, index), 100'000, 8, 10, 800);
    ASSERT_TRUE(peer_->Ask(selection).body == Selected(selection, kUsualBytes));
  }
  EXPECT_LE(usage().flash_read_bytes, kCachedFragments * 6 * io::kDirectAlignment);
}

TEST_F(ReadCacheTest, NothingIsWidenedWithoutRoomToKeepIt) {
  FillUp(2, kUsualBytes);
  EXPECT_EQ(peer_->OutcomeOf(wire::ReadBlocks{Id(1), 0, 3 * kUsualBytes / 4}), DataOutcome::kDone);
  EXPECT_LT(usage().flash_read_bytes, 7 * kUsualBytes / 8);
}

TEST_F(ReadCacheTest, ItsRoomCountsAsFreeAndEveryByteGoesToPuts) {
  constexpr std::uint32_t kLength = 100'000;
  ReadColumn(0);
  EXPECT_EQ(usage().memory_used, 0);
  EXPECT_EQ(Count(1, &HeldFragment::in_memory), 0);

  const std::uint32_t stored = FillUp(2, kLength);
  EXPECT_EQ(stored, usage().memory_capacity / StoredBytes(kLength));
  ReadColumn(1);
  ExpectReadable(2, stored, kLength);
}

TEST_F(ReadCacheTest, ARestartFindsOnlyWhatWasStored) {
  Fill(2, 4);
  ReadColumn(0);
  Start();
  EXPECT_EQ(usage().memory_used, 4 * StoredBytes(kUsualBytes));
  ExpectReadable(1, kCachedFragments);
  ExpectReadable(2, 4);
}

TEST_F(ReadCacheTest, ABadCopyIsFetchedAgainAndIsNoLoss) {
  ReadColumn(0);
  ASSERT_TRUE(Damage(arena_, Id(1)));
  ExpectReadable(1, kCachedFragments);
  EXPECT_THAT(store_->TakeNews().damaged, testing::IsEmpty());
}

TEST_F(ReadCacheTest, ADroppedFragmentIsNotServed) {
  ReadColumn(0);
  store_->Drop(Id(1));
  EXPECT_EQ(peer_->OutcomeOf(wire::CheckFragment{Id(1)}), DataOutcome::kAbsent);
}

class ReadAheadTest : public ReadCacheTest {
 protected:
  void Expect(std::uint32_t count = kCachedFragments) {
    std::vector<FragmentId> fragments;
    for (std::uint32_t index = 0; index < count; ++index) fragments.push_back(Id(1, index));
    store_->ExpectReads(std::move(fragments));
    world_.RunFor(1s);
  }
  [[nodiscard]] std::uint64_t FragmentsFetched() const {
    return usage().flash_read_bytes / kUsualBytes;
  }
};

TEST_F(ReadAheadTest, WhatIsExpectedIsServedThoughTheDeviceThenHangs) {
  Expect(kCachedFragments / 2);
  EXPECT_EQ(FragmentsFetched(), kCachedFragments / 2);
  EXPECT_EQ(usage().memory_used, 0);
  flash_loop_->Pause();
  ExpectReadable(1, kCachedFragments / 2);
}

TEST_F(ReadAheadTest, KeepsJustAheadOfAReaderWhenRoomIsShortAndFetchesNothingTwice) {
  const std::uint32_t count = FillUp(2, kUsualBytes);
  for (std::uint32_t index = count - 4; index < count; ++index) store_->Drop(Id(2, index));
  Expect();
  const std::uint64_t ahead = FragmentsFetched();
  ASSERT_THAT(ahead, testing::AllOf(testing::Ge(4), testing::Le(5)));
  for (std::uint32_t index = 0; index < kCachedFragments; ++index) {
    ASSERT_TRUE(peer_->ReadsBack(Id(1, index), kUsualBytes));
    world_.RunFor(10ms);
    ASSERT_EQ(FragmentsFetched(), std::min<std::uint64_t>(index + 1 + ahead, kCachedFragments));
  }
}

TEST_F(ReadAheadTest, TakesNoRoomFromPuts) {
  Expect();
  EXPECT_EQ(FillUp(2, kUsualBytes), usage().memory_capacity / StoredBytes(kUsualBytes));
  ExpectReadable(1, kCachedFragments);
}

TEST_F(ReadAheadTest, NeverServesARecordThatHadRottedOnFlash) {
  ASSERT_TRUE(std::ranges::any_of(flash_.disk.files(),
                                  [](auto& file) { return Damage(file.second, Id(1, 3)); }));
  Expect();
  EXPECT_EQ(peer_->OutcomeOf(wire::ReadBlocks{Id(1, 3), 0, kUsualBytes}), DataOutcome::kAbsent);
  EXPECT_TRUE(peer_->ReadsBack(Id(1, 4), kUsualBytes));
}

}  // namespace
}  // namespace sluice::store
