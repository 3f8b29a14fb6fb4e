// A store that serves while it verifies what an earlier process left.
#include <gtest/gtest.h>

#include "sim/fakes/world.h"
#include "store/served.h"
#include "unit/store/fragments.h"

namespace sluice::store {
namespace {

// Of its fragments, which span many stretches of the check, the last is damaged.
class UnverifiedArena : public testing::Test {
 protected:
  static constexpr std::uint32_t kLength = 256 * kKiB;
  static constexpr std::uint32_t kCount = 60;

  UnverifiedArena() {
    const auto earlier = Store::Open({arena_, kOwner}).value();
    for (std::uint32_t index = 0; index < kCount; ++index) Insert(*earlier, Id(1, index), kLength);
    EXPECT_TRUE(Damage(arena_, damaged_));
    store_ = Store::Open({.arena = arena_,
                          .owner = kOwner,
                          .arena_loops = {&process_.loop(), &process_.NewLoop()}})
                 .value();
  }

  wire::DataOutcome Read(const FragmentId& id) {
    const wire::DataRequest request{.what = wire::ReadBlocks{id, 0, kLength}};
    return std::get<ReadAnswer>(store_->served().reads.Begin(request, {}, true, nullptr)).outcome;
  }

  const FragmentId damaged_ = Id(1, kCount - 1);
  Bytes arena_ = Bytes(20 * kMiB);
  sim::World world_{1};
  sim::Process& process_ = world_.Spawn("host");
  std::unique_ptr<Store> store_;
};

TEST_F(UnverifiedArena, ServesGoodFragmentsAtOnceAndNeverABadOne) {
  EXPECT_EQ(Read(Id(1, 0)), wire::DataOutcome::kDone);
  EXPECT_EQ(Read(damaged_), wire::DataOutcome::kAbsent);
  EXPECT_TRUE(store_->TakeNews().verifying);
}

TEST_F(UnverifiedArena, DoesNotTakeABadCopyForADuplicate) {
  EXPECT_TRUE(Insert(*store_, damaged_, kLength));
  world_.RunFor(1s);
  EXPECT_EQ(Read(damaged_), wire::DataOutcome::kDone);
}

TEST_F(UnverifiedArena, TellsOfTheDamageNoLaterThanOfTheEndOfItsCheck) {
  EXPECT_EQ(store_->Count(damaged_.generation), kCount);
  bool told = false;
  const auto verified = [&] {
    const StoreNews news = store_->TakeNews();
    told |= !news.damaged.empty();
    return !news.verifying;
  };
  ASSERT_TRUE(world_.RunUntil(verified, 1s));
  EXPECT_TRUE(told);
  EXPECT_EQ(store_->Count(damaged_.generation), kCount - 1);
}

TEST(WalkInParts, ShowsEachLastingFragmentOnceOrLosesItsPlace) {
  constexpr std::uint32_t kLasting = 500;
  Bytes arena(16 * kMiB);
  const auto store = Store::Open({arena, kOwner}).value();
  std::uint32_t added = 0;
  while (added < kLasting) Insert(*store, Id(1, added++), 1);
  std::map<Walked, int> endings;
  for (int walk = 0; walk < 40; ++walk) {
    std::vector<int> shown(kLasting);
    WalkCursor cursor;
    Walked walked = Walked::kPart;
    for (; walked == Walked::kPart; Insert(*store, Id(1, added++), 1)) {
      walked = store->Walk(Generation{1}, cursor, 20, [&](const HeldFragment& fragment) {
        if (fragment.id.index < kLasting) ++shown[fragment.id.index];
      });
    }
    ++endings[walked];
    EXPECT_TRUE(walked == Walked::kLostItsPlace || std::ranges::count(shown, 1) == kLasting);
  }
  EXPECT_GT(endings[Walked::kToTheEnd], 30);
  EXPECT_GT(endings[Walked::kLostItsPlace], 0);
}

}  // namespace
}  // namespace sluice::store
