// Reads that wait for their turn on a thread that takes puts too.
#include "port/outlet.h"

#include <gmock/gmock.h>

#include <map>
#include <ranges>

#include "sim/fakes/world.h"

namespace sluice::port {
namespace {

class OutletTest : public testing::Test {
 protected:
  // Puts keep arriving, though none is stored by this thread.
  void KeepPutting() {
    precedence_.NoteFragment(kMiB, loop_.Now());
    loop_.After(1ms, [this] { KeepPutting(); });
  }

  void Ask(std::uint64_t bytes, bool for_repair = false, bool abandoned = false) {
    const auto serve = [this, for_repair] {
      ++served_by_event_[world_.events()];
      for_repair_.push_back(for_repair);
    };
    outlet_.Add({abandoned ? nullptr : reader_, serve, bytes}, for_repair);
  }

  // How many replies each turn has had, once there are so many in all.
  std::vector<int> Turns(std::size_t replies) {
    EXPECT_TRUE(world_.RunUntil([&] { return for_repair_.size() == replies; }, 1s));
    const auto counts = std::views::values(served_by_event_);
    return {counts.begin(), counts.end()};
  }

  [[nodiscard]] const std::vector<bool>& for_repair() const { return for_repair_; }

 private:
  sim::World world_{1};
  io::Loop& loop_ = world_.Spawn("host").loop();
  store::Precedence precedence_;
  store::Pace pace_;
  Outlet outlet_{loop_, precedence_, pace_};
  std::shared_ptr<int> reader_ = std::make_shared<int>();
  std::map<std::uint64_t, int> served_by_event_;
  std::vector<bool> for_repair_;
};

TEST_F(OutletTest, BesidePutsSmallRepliesShareATurnUpToAFullFragment) {
  KeepPutting();
  for (int read = 0; read < 20; ++read) Ask(32 * kKiB);
  EXPECT_THAT(Turns(20), testing::ElementsAre(8, 8, 4));
}

TEST_F(OutletTest, BesidePutsALargeReplyHasATurnOfItsOwn) {
  KeepPutting();
  for (const std::uint64_t kib : {32, 32, 4096, 256, 32}) Ask(kib * kKiB);
  EXPECT_THAT(Turns(5), testing::ElementsAre(2, 1, 1, 1));
}

TEST_F(OutletTest, WithNoPutsLargeRepliesShareATurnToo) {
  for (int read = 0; read < 20; ++read) Ask(256 * kKiB);
  EXPECT_THAT(Turns(20), testing::ElementsAre(20));
}

TEST_F(OutletTest, AnAbandonedReadHoldsNoneUpAndALaterOneIsServed) {
  KeepPutting();
  Ask(4 * kMiB, /*for_repair=*/false, /*abandoned=*/true);
  Ask(32 * kKiB);
  EXPECT_THAT(Turns(1), testing::ElementsAre(1));
  Ask(32 * kKiB);
  EXPECT_THAT(Turns(2), testing::ElementsAre(1, 1));
}

TEST_F(OutletTest, RepairsLargeReadsTakeEveryOtherPlaceAmongSmallOnes) {
  KeepPutting();
  for (int read = 0; read < 4; ++read) Ask(32 * kKiB);
  for (int read = 0; read < 2; ++read) Ask(256 * kKiB, /*for_repair=*/true);
  EXPECT_THAT(Turns(6), testing::ElementsAre(1, 1, 1, 1, 2));
  EXPECT_THAT(for_repair(), testing::ElementsAre(false, true, false, true, false, false));
}

}  // namespace
}  // namespace sluice::port
