// What clients can make a node hold: their long requests, and their connections.
#include "node/gateway/intake.h"

#include <gmock/gmock.h>

#include <map>

#include "node/descriptor_shares.h"
#include "sim/fakes/world.h"

namespace sluice::node {
namespace {

TEST(Intake, LetsLongRequestsInByTurnsAsRoomIsFreed) {
  sim::World world(1);
  std::map<std::uint64_t, Intake::Room> rooms;
  std::vector<std::uint64_t> order;
  Intake intake(world.Spawn("node").loop(), 0, [&](std::uint64_t key, Intake::Room room) {
    order.push_back(key);
    if (key != 2) rooms[key] = std::move(room);  // That one has hung up.
  });
  rooms[0] = intake.TryTake(0, 32 * kMiB);
  ASSERT_TRUE(rooms[0]);
  for (const std::uint64_t key : {1, 2, 3}) EXPECT_FALSE(intake.TryTake(key, kMiB));
  for (const std::uint64_t key : {0, 1, 3}) {
    EXPECT_EQ(rooms.size(), 1);
    rooms.erase(key);
    EXPECT_TRUE(key == 3 || world.RunUntil([&] { return !rooms.empty(); }, 1s));
  }
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3));
}

TEST(Connections, AreLimitedByMemoryIfFilesAreNot) {
  const DescriptorShares small = ShareDescriptors(1 << 20, 3, 8, 30 * kMiB);
  EXPECT_TRUE(small.by_memory);
  EXPECT_LT(small.port, 4000);
  EXPECT_GE(small.new_clients, 2000);
  EXPECT_GE(ShareDescriptors(1 << 20, 64, 8, 191 * kGiB).new_clients, 100'000);
  EXPECT_FALSE(ShareDescriptors(1024, 3, 8, 30 * kMiB).by_memory);
}

}  // namespace
}  // namespace sluice::node
