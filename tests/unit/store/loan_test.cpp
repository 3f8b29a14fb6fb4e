// The part of the arena that is lent to the ledger, across restarts and on a full file system.
#include <gtest/gtest.h>

#include <algorithm>

#include "sim/fakes/world.h"
#include "store/store.h"
#include "unit/store/fragments.h"

namespace sluice::store {
namespace {

class LoanTest : public testing::Test, io::Pages {
 protected:
  static constexpr std::uint64_t kArena = 64 * kMiB;

  Status Restart(std::vector<io::Loop*> loops = {}) {
    return Store::Open({.arena = arena_, .arena_pages = this, .arena_loops = std::move(loops)})
        .map([&](auto opened) { store_ = std::move(opened); });
  }
  [[nodiscard]] std::uint64_t GivenUp() const {
    return std::ranges::count(given_up_, true) * kBlockBytes;
  }
  [[nodiscard]] std::uint64_t Missing() const {
    return Store::Capacity(kArena) - store_->Usage().memory_capacity;
  }

  void GiveUp(ByteSpan part) override {
    const std::size_t first = part.data() - arena_.data();
    Mark(DivideUp(first, kBlockBytes), (first + part.size()) / kBlockBytes, true);
  }
  [[nodiscard]] bool CanSpare(std::uint64_t /*bytes*/) const override { return true; }
  bool TakeBack(ByteSpan part) override {
    const std::size_t first = part.data() - arena_.data();
    if (!full_) Mark(first / kBlockBytes, DivideUp(first + part.size(), kBlockBytes), false);
    return !full_;
  }
  [[nodiscard]] std::vector<ByteSpan> Holes() const override {
    std::vector<ByteSpan> holes;
    for (std::size_t page = 0; page < given_up_.size(); ++page) {
      if (given_up_[page]) holes.push_back(memory_.subspan(page * kBlockBytes, kBlockBytes));
    }
    return holes;
  }
  void Mark(std::size_t page, std::size_t end, bool given_up) {
    for (; page < end; ++page) given_up_[page] = given_up;
  }

  Bytes arena_ = Bytes(kArena);
  ByteSpan memory_ = arena_;
  std::vector<bool> given_up_ = std::vector<bool>(kArena / kBlockBytes);
  bool full_ = false;
  std::unique_ptr<Store> store_;
};

TEST_F(LoanTest, OutlastsARestartAndIsReportedIfItCannotEnd) {
  const FragmentId id{Generation{1}, PutId{1}, 0};
  ASSERT_TRUE(Restart());
  ASSERT_TRUE(store_->Insert(id, kMiB, BodyOf(id, kMiB)));
  store_->LendAtOnce(40 * kMiB);
  const std::uint64_t lent = GivenUp();
  EXPECT_GT(lent, 39 * kMiB);

  full_ = true;
  ASSERT_TRUE(Restart());
  store_->LendAtOnce(0);
  EXPECT_EQ(Missing(), lent);
  EXPECT_EQ(store_->Count(id.generation), 1);
  EXPECT_EQ(store_->LendToLedger(10 * kMiB, 0), lent - 10 * kMiB);

  full_ = false;
  for (int audit = 0; audit < 2; ++audit) EXPECT_EQ(store_->LendToLedger(0, 0), 0);
  EXPECT_EQ(Missing() + GivenUp(), 0);
}

// All but the first 4 MiB of its arena is a hole, and its loop has yet to run.
class GrowingArena : public LoanTest {
 protected:
  GrowingArena() {
    Mark(4 * kMiB / kBlockBytes, given_up_.size(), true);
    EXPECT_TRUE(Restart({&world_.Spawn("host").loop()}));
    EXPECT_EQ(store_->LendToLedger(0, 0), 0);
    EXPECT_GT(GivenUp(), 59 * kMiB);
  }

  sim::World world_{1};
};

TEST_F(GrowingArena, TakesFragmentsFasterThanItsLoopAllocates) {
  for (std::uint32_t index = 0; index < 20; ++index)
    EXPECT_TRUE(Insert(*store_, Id(1, index), kMiB));
  EXPECT_LT(GivenUp(), 44 * kMiB);
  EXPECT_EQ(Missing(), 0);
  world_.RunFor(10s);
  EXPECT_EQ(Missing() + GivenUp(), 0);
}

TEST_F(GrowingArena, TouchesNoHoleAndTellsWhatTheSystemWithholds) {
  full_ = true;
  std::uint32_t taken = 0;
  while (Insert(*store_, Id(1, taken), kMiB)) ++taken;
  EXPECT_EQ(taken, 2);
  world_.RunFor(10s);
  EXPECT_EQ(store_->LendToLedger(0, 0), GivenUp());
  EXPECT_EQ(Missing(), GivenUp());

  full_ = false;
  for (int audit = 0; audit < 2; ++audit, world_.RunFor(10s)) store_->LendToLedger(0, 0);
  EXPECT_EQ(Missing() + GivenUp(), 0);
}

TEST_F(LoanTest, AHoleThatWasNeverLentIsFilledAtOnce) {
  ASSERT_TRUE(Restart());
  given_up_[1] = true;  // Among the marks, which are zeros.
  full_ = true;
  EXPECT_FALSE(Restart());
  full_ = false;
  ASSERT_TRUE(Restart());
  EXPECT_EQ(Missing() + GivenUp(), 0);
}

}  // namespace
}  // namespace sluice::store
