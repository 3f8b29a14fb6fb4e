// A cluster's size is the number of its nodes, however far apart their ids are.
#include <gtest/gtest.h>

#include "core/membership/membership.h"
#include "node/replication/place_in_line.h"
#include "node/replication/tree.h"
#include "node/timeouts.h"

namespace sluice::node {
namespace {

core::State ClusterWithIds(NodeId founders, NodeId joiner) {
  std::vector<core::NodeInfo> nodes;
  for (NodeId id = 0; id < founders; ++id) nodes.push_back({.id = id});
  core::State state = core::Genesis({}, nodes);
  EXPECT_TRUE(Apply(state, core::Join{{.id = joiner, .incarnation = Incarnation{1}}}));
  return state;
}

TEST(NodeIds, AHighOneLengthensNoWait) {
  const core::State dense = ClusterWithIds(3, 3);
  const core::State sparse = ClusterWithIds(3, kMaxNodes - 1);
  EXPECT_EQ(Timeouts(sparse).dead, Timeouts(dense).dead);
  EXPECT_EQ(Timeouts(sparse).heartbeat_period, Timeouts(dense).heartbeat_period);
  EXPECT_EQ(PlaceInLine().In(sparse, kMaxNodes - 1), 3);
}

TEST(NodeIds, AHighOneDeepensNoTree) {
  EXPECT_TRUE(Tree(ClusterWithIds(3, kMaxNodes - 1), 3, {}, {}).flat());
  const Tree dense(ClusterWithIds(40, 40), 40, {}, {});
  const Tree sparse(ClusterWithIds(40, kMaxNodes - 1), 40, {}, {});
  for (NodeId node = 0; node < 40; ++node) {
    EXPECT_EQ(sparse.Above(node), dense.Above(node) == 40 ? kMaxNodes - 1 : dense.Above(node));
  }
}

}  // namespace
}  // namespace sluice::node
