// Hosts reboot: their processes die and their memory folders go, but their disks stay.
#include <filesystem>
#include <fstream>
#include <map>
#include <numeric>

#include "cluster/harness/flow_test.h"
#include "node/replication/boot_note.h"

namespace sluice::test {
namespace {

namespace fs = std::filesystem;

class Reboots : public FlowTest {
 protected:
  static constexpr Step kBacklog = 14;

  // Returns the steps that are wholly on flash, and have left some node's memory.
  std::vector<Step> StartWithBacklog(std::uint32_t nodes) {
    Start({.nodes = nodes, .memory = kSmallestNode, .flash = 256 * kMiB});
    spec_.bytes = nodes * 2 * kMiB;
    Flow model = NewFlow(spec_);
    Must(model.Produce(0, kBacklog));
    std::vector<Step> evicted;
    AwaitStatus("steps to leave memory", [&](const ClusterStatus& status) {
      evicted.clear();
      const std::uint64_t whole =
          std::max(status.buffers[0].memory_bytes, status.buffers[0].flash_bytes);
      for (const BufferStatus& buffer : status.buffers) {
        if (buffer.flash_bytes == whole && buffer.memory_bytes < whole)
          evicted.push_back(buffer.step);
      }
      return evicted.size() >= 3;
    });
    return evicted;
  }

  std::vector<NodeId> All() {
    std::vector<NodeId> all(nodes());
    std::iota(all.begin(), all.end(), 0);
    return all;
  }
  fs::path MemoryOf(NodeId node) { return cluster().DataDirs(node).at(0); }
  void KillAtOnce(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) Must(cluster().Pause(node));
    for (const NodeId node : nodes) Must(cluster().Kill(node));
  }
  void Reboot(const std::vector<NodeId>& nodes) {
    KillAtOnce(nodes);
    for (const NodeId node : nodes) fs::remove_all(MemoryOf(node));
    Must(cluster().Up());
  }

  FlowSpec spec_;
};

TEST_F(Reboots, OfEveryHostAreToldToOldAndNewClients) {
  Start();
  Flow before = NewFlow();
  Must(before.Produce(0, 5));
  Must(before.Consume(0));
  const OpenStep open = Must(before.reader().Open(1, kPatience));
  Reboot(All());

  Flow after = NewFlow({.attempt = 1});
  EXPECT_TRUE(FailsWith(after.reader().Next(kPatience), Code::kDataLost, "ocean"));
  EXPECT_TRUE(FailsWith(Connect().OpenWriter("ocean", 0, kPatience), Code::kDataLost, "rewind"));
  EXPECT_TRUE(FailsWith(before.Put(5, 0), Code::kDataLost));
  Must(after.client().Rewind("ocean", 0, kPatience));
  Must(after.Produce(0, 2));
  EXPECT_TRUE(FailsWith(before.Get(open), Code::kDataLost));
  EXPECT_TRUE(Ok(open.Release(kPatience)));
  Flow restarted = NewFlow(after.spec());
  EXPECT_TRUE(FailsWith(restarted.Read(0), Code::kRewound));
  EXPECT_TRUE(Ok(restarted.Read(0, 2)));
}

TEST_F(Reboots, ThatEmptyEveryDiskNeverLeaveHalfAStepToBeRead) {
  Start();
  Flow before = NewFlow({.producers = 2});
  Must(before.Put(0, 0));
  std::ignore = before.writer(1);
  KillAtOnce(All());
  for (const NodeId node : All()) Must(cluster().Wipe(node));
  UpAcceptingLoss();
  EXPECT_TRUE(FailsWith(before.Put(0, 1), Code::kDataLost));
  EXPECT_TRUE(FailsWith(NewFlow().Read(0), Code::kDataLost));
}

TEST_F(Reboots, FromEarlierCopiesOfTheFoldersAreFoundOutByAClient) {
  Start({.nodes = 3, .memory = kSmallestNode});
  Flow model = NewFlow();
  Must(model.Produce(0));
  KillAtOnce(All());
  std::map<fs::path, fs::path> copies;
  for (const NodeId node : All()) {
    const fs::path own = cluster().folder() / fmt::format("node-{}", node);
    for (const fs::path& folder : {MemoryOf(node), own / "ledger"}) {
      copies[folder] = cluster().folder() / fmt::format("copy-{}", copies.size());
      fs::copy(folder, copies[folder], fs::copy_options::recursive);
    }
  }
  Must(cluster().Up());
  Must(model.Produce(1));

  KillAtOnce(All());
  for (const auto& [folder, copy] : copies) {
    fs::remove_all(folder);
    fs::copy(copy, folder, fs::copy_options::recursive);
  }
  Must(cluster().Up());
  EXPECT_TRUE(FailsWith(model.Put(2, 0), Code::kDataLost));
  Flow newcomer = NewFlow();
  EXPECT_TRUE(FailsWith(newcomer.reader().Next(kPatience), Code::kDataLost));
  EXPECT_TRUE(Ok(newcomer.Read(0)));
}

TEST_F(Reboots, LeaveAClientAbleToFindNodesOnOtherPorts) {
  Start();
  const Client client = Connect();
  for (const NodeId node : All()) {
    Must(cluster().Restart(node));  // The client's map is then later than a new cluster's.
    AwaitProtected();
  }
  Must(Flow(client, {}).Produce(0));
  const std::string host = Must(wire::ReadClusterFile(cluster().cluster_file())).founders[0].host;
  KillAtOnce(All());
  std::vector<std::unique_ptr<Process>> moved;
  for (const NodeId node : All()) {
    Must(cluster().Wipe(node));
    moved.push_back(std::make_unique<Process>(
        SluiceCommand({"node", "--cluster", cluster().cluster_file(), "--id", std::to_string(node),
                       "--memory", "64MiB", "--interface", host, "--state-dir",
                       cluster().folder() / fmt::format("node-{}", node)})));
  }
  ASSERT_TRUE(Eventually([&] {
    const Result<ClusterStatus> status = client.GetStatus(kPatience);
    return status && status->loss_at_stake == LossAtStake::kEveryStep;
  }));
  Must(client.AcceptLoss(kPatience));
  Flow after(client, {.stream = "ice"});
  EXPECT_TRUE(Ok(after.Produce(0)));
  EXPECT_TRUE(Ok(after.Consume(0)));
}

TEST_F(Reboots, OfEveryHostKeepTheStepsOnFlashAndBringNoneBack) {
  std::vector<Step> evicted = StartWithBacklog(3);
  Reboot(All());
  for (const Step step : evicted) EXPECT_TRUE(Ok(NewFlow(spec_).Read(step)));

  const Step released = evicted.back();
  evicted.pop_back();
  Must(NewFlow(spec_).Consume(released));
  Reboot(All());
  EXPECT_TRUE(FailsWith(NewFlow(spec_).Read(released), Code::kAlreadyFreed));
  for (const Step step : evicted) EXPECT_TRUE(Ok(NewFlow(spec_).Read(step)));

  Must(Connect().Rewind("ocean", 0, kPatience));
  AwaitEmpty();
  AwaitProtected();
}

TEST_F(Reboots, OfMostVotersKeepTheStepsOnFlash) {
  const std::vector<Step> evicted = StartWithBacklog(9);
  std::vector<NodeId> voters;
  for (const NodeStatus& node : GetStatus().nodes) {
    if (node.voter && voters.size() < 3) voters.push_back(node.id);
  }
  Reboot(voters);
  for (const Step step : evicted) EXPECT_TRUE(Ok(NewFlow(spec_).Read(step)));
}

// With the memory folders on a disk, a reboot leaves logs that have lost only their last entries.
TEST_F(Reboots, ThatCutEveryLogShortAreNoticed) {
  Start();
  Flow before = NewFlow();
  Must(before.Produce(0));
  std::vector<std::uintmax_t> synced;
  for (const NodeId node : All())
    synced.push_back(fs::file_size(MemoryOf(node) / "log/ledger.log"));
  Must(before.Produce(1));
  KillAtOnce(All());
  for (const NodeId node : All()) {
    fs::resize_file(MemoryOf(node) / "log/ledger.log", synced[node]);
    std::ofstream(MemoryOf(node) / "log" / node::kBootNoteName) << std::string(37, 'x');
  }
  Must(cluster().Up());
  EXPECT_TRUE(FailsWith(before.Put(2, 0), Code::kDataLost));
}

TEST_F(Reboots, AfterACleanStopKeepLogsThatAreOnADisk) {
  Start();
  Must(NewFlow().Produce(0));
  Must(cluster().StopAll());
  for (const NodeId node : All()) {
    EXPECT_FALSE(fs::exists(MemoryOf(node) / "log" / node::kBootNoteName));
  }
  Must(cluster().Up());
  EXPECT_TRUE(Ok(NewFlow().Read(0)));
}

TEST_F(Reboots, ZerosAfterEveryLogLoseNothing) {
  Start();
  Must(NewFlow().Produce(0));
  KillAtOnce(All());
  for (const NodeId node : All()) {
    const fs::path log = MemoryOf(node) / "log/ledger.log";
    fs::resize_file(log, fs::file_size(log) + 64);
  }
  Must(cluster().Up());
  EXPECT_TRUE(Ok(NewFlow().Read(0)));
}

// As systemd does to /dev/shm when its owner logs out.
TEST_F(Reboots, AreNotNeededWhenMemoryFoldersAreDeletedUnderRunningNodes) {
  Start();
  Flow flow = NewFlow();
  Must(flow.Produce(0));
  for (const NodeId node : All()) DeleteUnderRunningNodes(MemoryOf(node));
  EXPECT_TRUE(Ok(flow.Produce(1)));
  AwaitProtected();
  Must(cluster().Restart(Leader()));
  EXPECT_TRUE(Ok(flow.Consume(0, 2)));
}

}  // namespace
}  // namespace sluice::test
