// Dropped records give their flash back, though they share files with live ones.
#include "unit/store/rig.h"

namespace sluice::store {
namespace {

constexpr std::uint32_t kLength = 20'000;
constexpr std::uint64_t kSteps = 100;

class Compaction : public Rig {
 protected:
  // Steps of two fragments, about fifty to a file.
  void SpillSideBySide() {
    scrub_period_ = 1h;
    Start();
    std::vector<Generation> order;
    for (std::uint64_t step = 1; step <= kSteps; ++step) {
      Fill(step, 2, kLength);
      order.push_back(Generation{step});
    }
    store_->SetSpillOrder(order);
    ASSERT_TRUE(world_.RunUntil([&] { return Spilled(kSteps); }));
    for (const Generation step : order) store_->Trim(step, 0);
  }
  void KeepOnly(const std::function<bool(std::uint64_t)>& keeps) {
    for (std::uint64_t step = 1; step <= kSteps; ++step) {
      keeps(step) ? kept_.push_back(step) : store_->Drop(Generation{step});
    }
  }
  void ExpectKeptReadable() {
    for (const std::uint64_t step : kept_) ExpectReadable(step, 2, kLength);
  }

  std::vector<std::uint64_t> kept_;
};

TEST_F(Compaction, ShrinksFilesThatAreMostlyDead) {
  SpillSideBySide();
  const NodeUsage before = usage();
  KeepOnly([](std::uint64_t step) { return step % 10 == 0; });
  world_.RunFor(5s);
  EXPECT_LT(usage().flash_used, before.flash_used / 9);
  EXPECT_EQ(usage().flash_used, flash_.disk.UsedBytes());
  EXPECT_EQ(usage().spilled_bytes, before.spilled_bytes);
  ExpectKeptReadable();

  Start();
  world_.RunFor(1s);
  EXPECT_EQ(store_->Generations().size(), kept_.size());
  ExpectKeptReadable();
}

TEST_F(Compaction, ShrinksTheOthersOnlyForASpillThatLacksRoom) {
  flash_bytes_ = 4 * kMiB;
  SpillSideBySide();
  const std::uint64_t writes = flash_.disk.counts().writes;
  KeepOnly([](std::uint64_t step) { return step % 4 != 0; });
  world_.RunFor(1min);
  EXPECT_EQ(flash_.disk.counts().writes, writes);

  Fill(kSteps + 1, 40, kLength);
  Evict(kSteps + 1);
  EXPECT_LE(flash_.disk.UsedBytes(), flash_bytes_);
  ExpectKeptReadable();
}

TEST_F(Compaction, KeepsTheOldFileUntilTheNewOneReadsBack) {
  SpillSideBySide();
  const std::uint64_t before = usage().flash_used;
  flash_.corrupt_writes = true;
  KeepOnly([](std::uint64_t step) { return step % 10 == 0; });
  world_.RunFor(30s);
  EXPECT_EQ(usage().flash_used, before);
  EXPECT_LT(usage().flash_errors, 25);
  ExpectKeptReadable();

  flash_.corrupt_writes = false;
  world_.RunFor(10s);
  EXPECT_LT(usage().flash_used, before / 9);
  ExpectKeptReadable();
}

TEST_F(Compaction, LosesNothingToAKillAtAnyPoint) {
  for (std::uint64_t events = 0; events < 12; ++events) {
    SpillSideBySide();
    KeepOnly([](std::uint64_t step) { return step % 10 == 0; });
    const std::uint64_t end = world_.events() + events;
    std::ignore = world_.RunUntil([&] { return world_.events() >= end; }, 5s);
    Start();
    world_.RunFor(1s);
    ExpectKeptReadable();

    kept_.clear();
    KeepOnly([](std::uint64_t /*step*/) { return false; });
    world_.RunFor(1s);
    ASSERT_EQ(flash_.disk.UsedBytes(), 0);
  }
}

}  // namespace
}  // namespace sluice::store
