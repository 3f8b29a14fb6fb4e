// Restarts of every node, after the cluster has changed.
#include <gtest/gtest.h>

#include "sim/staged/rig.h"

namespace sluice::sim {
namespace {

// Node 1 has to refound the ledger, and needs the word of node 4. Its snapshot is older than node
// 4, which comes back empty and calls only on the listed nodes.
TEST(RestartOfAll, AnUnlistedVoterFindsAnEmptyOneThatJoinedLately) {
  Rig rig(PlanFor(3, 1), 1);
  Cluster& cluster = rig.cluster;
  ASSERT_TRUE(rig.Await([&] { return rig.workload.Finished(); }, 10s));
  for (const char* host : {"fourth", "fifth"}) cluster.Start(cluster.Add(host));
  ASSERT_TRUE(rig.Run(3s));
  cluster.ListInstead(cluster.machines()[1], cluster.machines()[3]);

  for (Machine& machine : cluster.machines()) cluster.Kill(machine);
  for (const NodeId node : {0, 4}) cluster.machines()[node].disk = cluster.BlankDisk();
  for (Machine& machine : cluster.machines()) cluster.Start(machine);
  EXPECT_TRUE(rig.Await([&] { return cluster.machines()[4].node->View().has_quorum; }, 5s));
}

}  // namespace
}  // namespace sluice::sim
