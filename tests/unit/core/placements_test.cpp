// The flat forms in which a step keeps its placements and shares.
#include "core/records/placements.h"

#include <gtest/gtest.h>

#include "core/records/state.h"
#include "sim/fakes/rng.h"

namespace sluice::test {
namespace {

Placement AnyPlacement(sim::Rng& rng) {
  const StripePolicy policy{.parity = static_cast<std::uint32_t>(rng.Below(3)),
                            .min_fragment_bytes = kBlockBytes,
                            .max_fragment_bytes = 4 * kBlockBytes};
  Placement placement{PutId{rng.Between(1, kGiB << 20U)},
                      Striping::For(rng.Between(1, 2 * kMiB), rng.Between(1, 16), policy)};
  // Few nodes or many, so that a fragment takes 4, 8 or 16 bits.
  const std::uint64_t nodes = rng.OneOf({2, 12, 17, 4000});
  while (placement.nodes.size() < placement.striping.fragments()) {
    placement.nodes.push_back(rng.Below(nodes));
  }
  return placement;
}

TEST(Placements, AFragmentTakesFourBitsAmongADozenNodes) {
  Placement placement{PutId{1}, Striping::For(512 * kMiB, 8, {})};
  while (placement.nodes.size() < placement.striping.fragments()) {
    placement.nodes.push_back(1000 + placement.nodes.size() % 12);
  }
  const core::PackedPlacement packed = core::Pack(placement);
  EXPECT_EQ(packed.nodes.size(), 26 + placement.nodes.size() / 2);
  EXPECT_TRUE(core::PackedNodes::Sound(packed.nodes, placement.nodes.size()));
  EXPECT_FALSE(core::PackedNodes::Sound(packed.nodes, placement.nodes.size() + 2));
  Bytes stranger = packed.nodes;
  stranger.back() = std::byte{12};
  EXPECT_FALSE(core::PackedNodes::Sound(stranger, placement.nodes.size()));
}

TEST(Placements, GiveBackWhatWasAddedAndMoved) {
  sim::Rng rng(2);
  core::Placements placements;
  std::vector<Placement> expected;
  for (int put = 0; put < 100; ++put) {
    placements.Add(core::Pack(expected.emplace_back(AnyPlacement(rng))));
    Placement& moved = expected[rng.Below(expected.size())];
    const auto fragment = static_cast<std::uint32_t>(rng.Below(moved.nodes.size()));
    placements.Move(moved.put, fragment, ++moved.nodes[fragment]);
  }
  placements = Decode<core::Placements>(Encode(placements)).value();
  placements.RebuildLookups();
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
    core::State state{{.nodes = std::vector<core::Node>(rng.Between(1, 40))}};
    core::StagedStep staged;
    for (int change = 0; change < 100; ++change) {
      const auto node = static_cast<NodeId>(rng.Below(state.nodes.size()));
      rng.Percent(10) ? state.SetShare(staged, node, {}) : state.GrowShare(staged, node, 256);
    }
    for (NodeId node = 0; node < std::ssize(state.nodes); ++node) {
      ASSERT_EQ(staged.ShareOf(node).bytes, state.nodes[node].stored_bytes);
    }
  }
}

}  // namespace
}  // namespace sluice::test
