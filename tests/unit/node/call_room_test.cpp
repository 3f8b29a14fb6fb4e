#include "node/gateway/call_room.h"

#include <gtest/gtest.h>

#include <vector>

namespace sluice::node {
namespace {

wire::Request::What GetOf(std::size_t bytes) {
  wire::Locate locate;
  locate.wanted.resize(bytes / sizeof(core::Patch));
  return locate;
}

TEST(CallRoom, DropsHintsThenPatienceAndThenRefuses) {
  CallRoom room(100 * kKiB);
  std::vector<CallRoom::Place> places;
  const auto take = [&](wire::Request::What request) {
    return places.emplace_back(room.Take(request));
  };
  const auto keeps_hint = [&] {
    wire::Request::What request = wire::Open();
    core::Layout& hint = std::get<wire::Open>(request).expected;
    hint.resize(20 * kKiB / sizeof(core::Patch));
    EXPECT_TRUE(places.emplace_back(room.Take(request)).may_wait);
    return hint.capacity() > 0;
  };
  EXPECT_TRUE(keeps_hint());
  EXPECT_TRUE(keeps_hint());
  EXPECT_FALSE(keeps_hint());
  EXPECT_TRUE(take(GetOf(30 * kKiB)).may_wait);
  EXPECT_FALSE(take(GetOf(20 * kKiB)).may_wait);
  EXPECT_TRUE(take(GetOf(kMiB)).fits);
  EXPECT_FALSE(take(GetOf(kKiB)).fits);
  EXPECT_TRUE(take(GetOf(200)).fits);
  EXPECT_FALSE(keeps_hint());
  places.clear();
  EXPECT_TRUE(keeps_hint());
}

}  // namespace
}  // namespace sluice::node
