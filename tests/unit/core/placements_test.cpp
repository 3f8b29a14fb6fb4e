// The flat forms in which a buffer keeps its placements and shares.
#include "core/steps/placements.h"

#include <gtest/gtest.h>

#include <numeric>

#include "core/state.h"
#include "sim/fakes/rng.h"

namespace sluice::test {
namespace {

Placement AnyPlacement(sim::Rng& rng) {
  const StripePolicy policy{.parity = static_cast<std::uint32_t>(rng.Below(3)),
                            .min_fragment_bytes = kBlockBytes,
                            .max_fragment_bytes = 4 * kBlockBytes};
  Placement placement{PutId{rng.Between(1, kGiB << 20U)},
                      Striping::For(rng.Between(1, 300 * kKiB), rng.Between(1, 16), policy)};
  placement.nodes.resize(placement.striping.fragments());
  std::iota(placement.nodes.begin(), placement.nodes.end(), rng.Below(100));
  return placement;
}

TEST(Placements, AWalkOfTheFragmentsAgreesWithTheStriping) {
  sim::Rng rng(1);
  for (int trial = 0; trial < 1000; ++trial) {
    const Placement placement = AnyPlacement(rng);
    std::size_t fragment = 0;
    core::ForEachFragment(placement, [&](NodeId node, std::uint64_t length, auto earlier) {
      EXPECT_EQ(node, placement.nodes.at(fragment));
      EXPECT_EQ(earlier.size(), fragment % placement.striping.width());
      EXPECT_EQ(earlier.data() + earlier.size(), &placement.nodes[fragment]);
      EXPECT_EQ(length, placement.striping.Length(fragment++));
    });
    ASSERT_EQ(fragment, placement.nodes.size());
  }
}

TEST(Placements, GiveBackWhatWasAddedAndMoved) {
  sim::Rng rng(2);
  core::Placements placements;
  std::vector<Placement> expected;
  for (int put = 0; put < 100; ++put) {
    placements.Add(expected.emplace_back(AnyPlacement(rng)));
    Placement& moved = expected[rng.Below(expected.size())];
    const auto fragment = static_cast<std::uint32_t>(rng.Below(moved.nodes.size()));
    placements.Move(moved.put, fragment, ++moved.nodes[fragment]);
  }
  std::vector<Placement> listed;
  for (const core::PlacementView placement : placements) {
    listed.push_back(placements.Find(placement.put).value().Copy());
  }
  EXPECT_EQ(Encode(listed), Encode(expected));
  EXPECT_FALSE(placements.Find(PutId{}));
}

TEST(Shares, AreFoundWhateverNodesAreLeftOut) {
  sim::Rng rng(3);
  for (int trial = 0; trial < 200; ++trial) {
    core::State state{.nodes = std::vector<core::Node>(rng.Between(1, 40))};
    core::Buffer buffer;
    for (int change = 0; change < 100; ++change) {
      const auto node = static_cast<NodeId>(rng.Below(state.nodes.size()));
      rng.Percent(10) ? state.SetShare(buffer, node, {}) : state.GrowShare(buffer, node, 256);
    }
    for (NodeId node = 0; node < std::ssize(state.nodes); ++node) {
      ASSERT_EQ(buffer.ShareOf(node).bytes, state.nodes[node].stored_bytes);
    }
  }
}

}  // namespace
}  // namespace sluice::test
