// A backlog on hosts whose folders a test takes away, and gives back.
#pragma once

#include "sim/staged/backlog.h"

namespace sluice::sim {

class Mislaid : public Backlog {
 protected:
  Steps StartWithBacklogOnDisk(std::uint32_t nodes) {
    Start(nodes);
    mislaid_.clear();
    return PutBacklog();
  }
  // Returns the steps that have left memory.
  Steps PutBacklog() {
    for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
    world().RunFor(3s);
    Steps evicted = Evicted();
    Check(evicted.size() >= 4, "the backlog outgrows memory");
    return evicted;
  }
  // Each node changes between its own folder and the one that stands in for it. Its flash stays.
  void SwapFolders(const Nodes& nodes) {
    for (const NodeId node : nodes) {
      std::swap(machine(node).disk.ledger,
                mislaid_.try_emplace(node, cluster().BlankDisk().ledger).first->second);
    }
  }
  void RebootSwapping(const Nodes& nodes) { RebootSwapping(nodes, All()); }
  void RebootSwapping(const Nodes& nodes, const Nodes& started) {
    CutPower(All());
    SwapFolders(nodes);
    PowerUp(started);
    world().RunFor(15s);
  }
  void RestartSwapping(NodeId node) {
    CutPower({node});
    SwapFolders({node});
    PowerUp({node});
    world().RunFor(15s);
  }
  // Node 0 goes down, and misses reboots of the others.
  void GoOnWithoutNode0(int reboots) {
    CutPower({0});
    world().RunFor(30s);
    for (; reboots > 0; --reboots) {
      CutPower({1, 2});
      PowerUp({1, 2});
      world().RunFor(10s);
      user().Administer("other", wire::Rewind{0});
    }
  }
  // So that an ended step would be readable, if the ledger had it. It leaves the power off.
  void EndKeepingFiles(const std::function<void()>& end) {
    const std::vector<FakeDirectory> flash = Flash();
    end();
    CutPower(All());
    for (const NodeId node : All()) machine(node).disk.flash = flash[node];
  }
  std::vector<FakeDirectory> Flash() {
    std::vector<FakeDirectory> flash;
    for (const NodeId node : All()) flash.push_back(machine(node).disk.flash);
    return flash;
  }
  std::uint64_t FlashBytes() {
    std::uint64_t bytes = 0;
    for (const NodeId node : All()) bytes += machine(node).disk.flash.UsedBytes();
    return bytes;
  }

  void ExpectToWaitFor(const Nodes& nodes) {
    const ClusterStatus status = user().GetStatus();
    EXPECT_FALSE(status.has_quorum);
    EXPECT_THAT(status.missing_nodes, testing::ElementsAreArray(nodes)) << status.awaiting;
  }
  // Reads them all the time, since a moment is enough.
  void ExpectNeverRead(const Steps& ended) {
    for (const Instant end = world().Now() + 15s; world().Now() < end; world().RunFor(20ms)) {
      for (const Step step : ended) ASSERT_FALSE(Read(step)) << "step " << step << " is back";
    }
  }

  std::map<NodeId, FakeDirectory> mislaid_;
};

}  // namespace sluice::sim
