// Where fragments go.
#include <algorithm>
#include <set>

#include "transfer/stripes/placer.h"
#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

std::set<NodeId> NodesOf(const Placement& placement) {
  std::set<NodeId> nodes(placement.nodes.begin(), placement.nodes.end());
  nodes.erase(kNoNode);
  return nodes;
}

// The fullest node's bytes, over the mean.
double Imbalance(Rig& rig) {
  std::uint64_t most = 0;
  std::uint64_t total = 0;
  for (std::size_t node = 0; node < rig.map().nodes.size(); ++node) {
    most = std::max(most, rig.HeldBytes(node));
    total += rig.HeldBytes(node);
  }
  return static_cast<double>(most * rig.map().nodes.size()) / static_cast<double>(total);
}

TEST(Placement, ThereIsOneReceiptForEachNodeUsed) {
  Rig rig;
  const StoredPut stored = rig.Put(rig.RandomBytes(40'000)).value();
  std::set<NodeId> signers;
  for (const Receipt& receipt : stored.receipts) EXPECT_TRUE(signers.insert(receipt.node).second);
  EXPECT_EQ(signers, NodesOf(stored.placement));
}

TEST(Placement, OnlyNodesThatTakePutsGetThem) {
  Rig rig({.nodes = 7});
  rig.SetState(0, NodeState::kDraining);
  rig.SetState(1, NodeState::kDead);
  rig.SetState(2, NodeState::kRemoved);
  rig.SetState(3, NodeState::kRecovering);
  const Placement placement = rig.MustPut(rig.RandomBytes(kMiB));
  EXPECT_EQ(NodesOf(placement), (std::set<NodeId>{3, 4, 5, 6}));
  EXPECT_EQ(placement.striping.data, 2);
}

TEST(Placement, OneRankLoadsASmallClusterEvenly) {
  for (const std::size_t nodes_per_domain : {1, 3}) {
    for (const std::size_t bytes : {3'000, 20'000, 100'000}) {
      Rig rig({.nodes = 12, .nodes_per_domain = nodes_per_domain});
      const Bytes contents = rig.RandomBytes(bytes);
      for (std::uint64_t generation = 1; generation <= 120; ++generation) {
        PutJob job = PutOf(contents);
        job.generation = Generation{generation};
        ASSERT_TRUE(WellPlaced(rig.Put(job).value().placement, rig.map()));
      }
      EXPECT_LT(Imbalance(rig), 1.15) << bytes << " bytes, " << nodes_per_domain << " a domain";
    }
  }
}

TEST(Placement, EachRankSticksToAFewNodesAndTogetherTheyLoadAllEvenly) {
  constexpr int kRanks = 40;
  Rig rig({.nodes = 40});
  const Bytes contents = rig.RandomBytes(768 * kKiB);
  for (int rank = 0; rank < kRanks; ++rank) {
    EXPECT_LE(NodesOf(rig.MustPut(contents, 1.0 * rank / kRanks)).size(), 12);
  }
  EXPECT_LT(Imbalance(rig), 1.15);
}

TEST(Placement, ARankKeepsMostOfItsNodesWhenAnotherDies) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Rig rig({.nodes = 64, .seed = seed});
    const Bytes contents = rig.RandomBytes(768 * kKiB);
    std::set<NodeId> used = NodesOf(rig.MustPut(contents));
    const std::size_t before = used.size();
    rig.SetState((*used.begin() + 32) % 64, NodeState::kDead);
    used.merge(NodesOf(rig.MustPut(contents)));
    EXPECT_LE(used.size(), before + 3) << seed;
  }
}

TEST(Placement, ALoneRankMovesOnAsItWritesMore) {
  Rig rig({.nodes = 20, .policy = {.data = 2}, .arena_bytes = 8 * kMiB});
  const Bytes contents = rig.RandomBytes(8 * kMiB);
  std::set<NodeId> used;
  for (int step = 0; step < 10; ++step) {
    const std::set<NodeId> nodes = NodesOf(rig.MustPut(contents));
    EXPECT_LE(nodes.size(), 7);  // An arc of 6, which may move by one.
    used.insert(nodes.begin(), nodes.end());
    for (const NodeId node : nodes) rig.node(node).store->Drop(kGeneration);
  }
  EXPECT_EQ(used.size(), 8);
}

// So the nodes that hold the rest of a node's stripes are many, and share the work of its repair.
TEST(Placement, HeavyPutsDoNotFavourTheNextNode) {
  std::size_t used = 0;
  std::size_t with_the_next = 0;
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    Rig rig({.nodes = 32, .policy = {}, .seed = seed});
    const std::set<NodeId> nodes = NodesOf(rig.MustPut(rig.RandomBytes(2 * kMiB)));
    used += nodes.size();
    for (const NodeId node : nodes) with_the_next += nodes.count((node + 1) % 32);
  }
  EXPECT_LT(with_the_next, used * 2 / 5);
}

// It places 200 GiB, as each of 32 clients would that fill 32 nodes of real size.
TEST(Placement, EvenOneClientFavoursNoPairOfNodesInTheEnd) {
  constexpr std::size_t kNodes = 32;
  Rig rig({.nodes = kNodes, .policy = {}});
  const Flow flow(rig.client_loop(), {});
  Links links(rig.client_loop(), {});
  links.SetMap(rig.map());
  Placer placer(rig.client_loop(), links, flow);
  placer.OnNewMap();
  const Striping striping = placer.Plan(16 * kMiB).value();
  std::vector<std::size_t> with_first(kNodes);
  for (std::uint64_t placed = 0; placed < 200 * kGiB; placed += 2 * kMiB) {
    const Placer::Route route = placer.NextRoute({}, striping);
    std::vector<NodeId> stripe;
    while (stripe.size() < striping.width()) stripe.push_back(placer.Pick(route, stripe).value());
    if (std::ranges::count(stripe, 0) == 0) continue;
    for (const NodeId node : stripe) ++with_first[node];
  }
  const std::size_t mean = with_first[0] * striping.data / (kNodes - 1);
  EXPECT_LT(*std::max_element(with_first.begin() + 1, with_first.end()), mean * 13 / 10);
}

TEST(Placement, AHugePutSpreadsOverAllNodes) {
  Rig rig({.nodes = 17, .policy = {}, .arena_bytes = 8 * kMiB});
  rig.MustPut(Bytes(68 * kMiB));
  EXPECT_LT(Imbalance(rig), 1.1);
}

TEST(Placement, TinyPutsOfNeighboursShareNodes) {
  Rig rig({.nodes = 20});
  const Bytes contents = rig.RandomBytes(100);
  const Placement first = rig.MustPut(contents, 0.501);
  EXPECT_EQ(first.striping.data, 1);
  EXPECT_EQ(rig.MustPut(contents, 0.502).nodes, first.nodes);
  EXPECT_NE(rig.MustPut(contents, 0.1).nodes, first.nodes);
}

TEST(Placement, HeavyPutsOfNeighboursAreScatteredAndLightOnesAreNot) {
  std::set<NodeId> heavy;
  std::set<NodeId> light;
  for (std::uint64_t client = 1; client <= 8; ++client) {
    Rig rig({.nodes = 40, .arena_bytes = kMiB, .seed = client});
    heavy.merge(NodesOf(rig.MustPut(rig.RandomBytes(256 * kKiB))));
    light.merge(NodesOf(rig.MustPut(rig.RandomBytes(64 * kKiB))));
  }
  EXPECT_GT(heavy.size(), 20);
  EXPECT_EQ(light.size(), 10);
}

TEST(Placement, OpenConnectionsAreCapped) {
  constexpr int kNodes = 200;
  Rig rig({.nodes = kNodes, .arena_bytes = 256 * kKiB});
  const Bytes contents = rig.RandomBytes(100);
  std::vector<Placement> placements;
  placements.reserve(kNodes);
  for (int rank = 0; rank < kNodes; ++rank) {
    placements.push_back(rig.MustPut(contents, 1.0 * rank / kNodes));
    ASSERT_LE(rig.world().network().OpenConnections(Rig::kClientHost), 128);
  }
  for (const Placement& placement : placements) ASSERT_TRUE(Holds(rig.GetAll(placement), contents));
}

TEST(Placement, AFullNodeIsPassedOver) {
  Rig rig;
  rig.Fill(2);
  const Bytes contents = rig.RandomBytes(kMiB);
  const Placement placement = rig.MustPut(contents);
  EXPECT_EQ(placement.striping.data, 4);
  EXPECT_FALSE(NodesOf(placement).contains(2));
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
}

TEST(Placement, FullNodesNarrowAStripeByOneFragmentAtMost) {
  Rig rig;
  const Bytes contents = rig.RandomBytes(200'000);
  rig.Fill(0);
  rig.Fill(1);
  EXPECT_EQ(rig.MustPut(contents).striping.data, 3);
  rig.Fill(2);
  EXPECT_TRUE(FailsWith(rig.Put(contents), Code::kBackpressure, "host2:7001"));
  EXPECT_TRUE(rig.Put(rig.RandomBytes(100))) << "a mirror needs only two nodes";

  for (const NodeId node : {0, 1, 2}) rig.node(node).store->Drop(Generation{1});
  rig.world().RunFor(1s);
  EXPECT_EQ(rig.MustPut(contents).striping.data, 4);
}

TEST(Placement, ASmallPutIsCutFinerOnlyOverNodesThatHaveRoom) {
  Rig rig({.policy = {}});
  const Bytes contents = rig.RandomBytes(80 * kKiB);
  EXPECT_EQ(rig.MustPut(contents).striping.data, 3);
  for (const NodeId node : {0, 1, 2, 3}) rig.Fill(node);
  const Result<StoredPut> stored = rig.Put(contents);
  ASSERT_TRUE(stored) << "the ledger counts on a mirror, which needs only two nodes";
  EXPECT_TRUE(Holds(rig.GetAll(stored->placement), contents));
}

TEST(Placement, ASmallPutIsNotCutFinerOverShunnedNodes) {
  Rig rig({.policy = {}});
  for (const NodeId node : {0, 1, 2}) rig.SetAilment(node, Ailment::kStarved);
  const Placement placement = rig.MustPut(rig.RandomBytes(80 * kKiB));
  for (const NodeId node : {0, 1, 2}) EXPECT_FALSE(NodesOf(placement).contains(node));
}

TEST(Placement, UnreachableNodesNarrowAStripeAsFarAsAMirrorAndNoFurther) {
  Rig rig;
  const Bytes contents = rig.RandomBytes(200'000);
  for (const NodeId node : {0, 1, 2, 3}) rig.Crash(node);
  const Placement placement = rig.MustPut(contents);
  EXPECT_EQ(placement.striping.data, 1);
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));

  rig.Crash(4);
  EXPECT_TRUE(FailsWith(rig.Put(contents), Code::kUnavailable, "host4:7001"));
  for (const NodeId node : {0, 1, 2, 3, 4}) rig.SetState(node, NodeState::kDead);
  EXPECT_TRUE(FailsWith(rig.Put(contents), Code::kUnavailable, "needs 2 failure domains"));
}

}  // namespace
}  // namespace sluice::transfer
