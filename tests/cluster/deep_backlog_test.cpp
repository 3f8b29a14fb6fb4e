// A backlog of many ranks, whose records would fill the ledger twice over.
#include <filesystem>
#include <fstream>

#include "cluster/harness/flow_test.h"
#include "node/catalogs/page_file.h"

namespace sluice::test {
namespace {

class DeepBacklog : public FlowTest {
 protected:
  static constexpr Step kSteps = 32;

  // Attributes stand in for most of the ranks, whose puts would take long.
  [[nodiscard]] Declaration DeclarationOf(Step step) const {
    Declaration declaration = spec_.declaration();
    declaration.arrays.push_back({.name = "crs", .shape = {}, .fixed = true});
    declaration.attributes = {Attribute::Of("history", std::vector<std::uint64_t>(8000, step))};
    return declaration;
  }
  Status Put(Flow& flow, Step step, Rank rank) const {
    return flow.writer(rank).Put(step, DeclarationOf(step),
                                 Slice::Produced(flow.spec(), step, rank).Sources(),
                                 {.timeout = kPatience});
  }
  void PileUp(Flow& flow) const {
    for (Step step = 0; step < kSteps; ++step) {
      for (Rank rank = 0; rank < spec_.producers; ++rank) Must(Put(flow, step, rank));
    }
  }
  void ExpectWhole(Flow& flow, Step step) const {
    const OpenStep open = Must(flow.reader().Open(step, kPatience));
    EXPECT_TRUE(open.declaration() == DeclarationOf(step)) << step;
    EXPECT_TRUE(Ok(flow.Get(open))) << step;
    Must(open.Release(kPatience));
  }
  std::size_t PageFilesInMemory() {
    std::size_t files = 0;
    for (NodeId node = 0; node < nodes(); ++node) {
      if (!cluster().Pid(node)) continue;
      const std::filesystem::path folder = cluster().DataDirs(node).at(0) / "log";
      for (const auto& file : std::filesystem::directory_iterator(folder)) {
        files += node::PageFileName::Parse(file.path().filename()) ? 1 : 0;
      }
    }
    return files;
  }

  // With the files that it keeps in memory, and has not mapped.
  std::uint64_t MemoryOf(NodeId node) {
    std::uint64_t pages = 0;
    std::ifstream(fmt::format("/proc/{}/statm", cluster().Pid(node).value())) >> pages >> pages;
    std::uint64_t bytes = pages * ::getpagesize();
    const std::filesystem::path folder = cluster().DataDirs(node).at(0) / "log";
    for (const auto& file : std::filesystem::directory_iterator(folder)) {
      if (node::PageFileName::Parse(file.path().filename())) bytes += file.file_size();
    }
    return bytes;
  }

  FlowSpec spec_{.bytes = 512 * kKiB, .producers = 32};
};

TEST_F(DeepBacklog, IsTakenRepairedRepeatedAndRead) {
  Start({.nodes = 7, .memory = kSmallestNode});
  Flow flow = NewFlow(spec_);
  PileUp(flow);
  EXPECT_GT(PageFilesInMemory(), kSteps);

  const NodeId lost = Leader();
  Must(cluster().Wipe(lost));
  AwaitNode(lost, NodeState::kDead);
  AwaitProtected();
  const NodeId wiped = Leader();
  Must(cluster().Wipe(wiped));
  Revive(wiped);
  Must(cluster().Wipe(Leader()));

  EXPECT_TRUE(Ok(Put(flow, 20, 3)));
  Flow other = NewFlow({.bytes = spec_.bytes, .producers = spec_.producers, .attempt = 1});
  EXPECT_TRUE(FailsWith(Put(other, 25, 3), Code::kConflict, "other bytes"));
  for (Step step = 0; step < kSteps; ++step) ExpectWhole(flow, step);
  EXPECT_TRUE(Eventually([&] { return PageFilesInMemory() == 0; }));
}

TEST_F(DeepBacklog, OfNothingButRecordsStopsWithinTheNodesMemory) {
  Start({.memory = kSmallestNode});
  spec_ = {.bytes = 8};
  Flow flow = NewFlow(spec_);
  Step steps = 0;
  const auto put = [&] {
    return flow.writer().Put(steps, DeclarationOf(steps),
                             Slice::Produced(spec_, steps, 0).Sources(),
                             {.timeout = steps < 200 ? kPatience : 2s});
  };
  while (put()) ++steps;
  EXPECT_GE(steps, 200);  // The ledger's own share holds about 15.
  for (NodeId node = 0; node < nodes() && !kSanitized; ++node)
    EXPECT_LT(MemoryOf(node), kSmallestNode);

  Flow other = NewFlow({.stream = "other"});
  EXPECT_TRUE(Ok(other.Produce(0)));
  for (Step step = 0; step < steps; ++step) ExpectWhole(flow, step);
}

TEST_F(DeepBacklog, OnFlashOutlastsARebootOfEveryHost) {
  Start({.nodes = 5, .memory = kSmallestNode, .flash = 256 * kMiB});
  spec_.bytes = 4 * kMiB;
  {
    Flow flow = NewFlow(spec_);
    PileUp(flow);
  }
  const ClusterStatus status = AwaitStatus("steps to be durable", [](const ClusterStatus& now) {
    return std::ranges::count_if(now.buffers, &BufferStatus::durable) >= 10;
  });
  for (NodeId node = 0; node < nodes(); ++node) Must(cluster().Pause(node));
  for (NodeId node = 0; node < nodes(); ++node) {
    Must(cluster().Kill(node));
    std::filesystem::remove_all(cluster().DataDirs(node).at(0));
  }
  Must(cluster().Up());
  EXPECT_TRUE(Eventually([&] { return PageFilesInMemory() > kSteps; }));

  Flow flow = NewFlow(spec_);
  for (const BufferStatus& step : status.buffers) {
    if (step.durable) ExpectWhole(flow, step.step);
  }
}

}  // namespace
}  // namespace sluice::test
