// What goes to flash and when, and what happens when flash is bad.
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <csignal>
#include <filesystem>

#include "cluster/harness/flow_test.h"
#include "io/descriptor.h"

namespace sluice::test {
namespace {

namespace fs = std::filesystem;

std::size_t CachedPages(const fs::path& file) {
  const io::Descriptor opened(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  const std::size_t bytes = fs::file_size(file);
  void* mapped = ::mmap(nullptr, bytes, PROT_READ, MAP_SHARED, opened.get(), 0);
  std::vector<unsigned char> pages(DivideUp(bytes, ::getpagesize()));
  EXPECT_EQ(::mincore(mapped, bytes, pages.data()), 0);
  ::munmap(mapped, bytes);
  return std::ranges::count_if(pages, [](unsigned char page) { return (page & 1U) != 0; });
}

// Memory holds about seven of these steps.
class Spill : public FlowTest {
 protected:
  static constexpr Step kBacklog = 16;

  void StartWith(std::uint64_t flash = 256 * kMiB, std::uint64_t flash_bytes_per_s = 0) {
    Start({.nodes = 4,
           .memory = kSmallestNode,
           .flash = flash,
           .flash_bytes_per_s = flash_bytes_per_s});
    flow_.emplace(Connect(), FlowSpec{.bytes = 8 * kMiB, .producers = 4, .consumers = 3});
  }
  Flow& flow() { return *flow_; }

  // Waits until spilling has caught up: the ledger knows of every byte that is on flash.
  void AwaitSettled() {
    AwaitStatus("spilling to settle", [](const ClusterStatus& status) {
      std::uint64_t known = 0;
      for (const BufferStatus& buffer : status.buffers) known += buffer.flash_bytes;
      return status.is_protected && known > 0 && known == Total(status, &NodeUsage::spilled_bytes);
    });
  }

  // Frees these steps unread, so that none of them is read ahead.
  void Skip(Step first, Step end) {
    for (Step step = first; step < end; ++step) {
      for (Rank rank = 0; rank < flow().spec().consumers; ++rank) {
        Must(flow().reader(rank).Release(step));
      }
    }
  }

  Step Evicted() {
    return std::ranges::min(GetStatus().buffers, {}, &BufferStatus::memory_bytes).step;
  }

  fs::path FlashOf(NodeId node) { return cluster().DataDirs(node).at(1); }
  std::vector<fs::path> Segments(NodeId node) {
    std::vector<fs::path> files;
    for (const fs::path& file : fs::directory_iterator(FlashOf(node))) {
      if (file.filename().native().starts_with("segment-")) files.push_back(file);
    }
    return files;
  }
  // Every read and write of the node's flash fails between these two.
  void Unplug(NodeId node) { fs::rename(FlashOf(node), FlashOf(node) += ".unplugged"); }
  void Plug(NodeId node) { fs::rename(FlashOf(node) += ".unplugged", FlashOf(node)); }

  void CorruptFlash(NodeId node) {
    for (const fs::path& segment : Segments(node)) Corrupt(segment, 5'000);
  }

  // Puts and gets leave out a node while it is shunned, as any may be on a busy machine.
  NodeId FullestFlash() {
    const auto used = [](const NodeStatus& node) { return node.usage.flash_used; };
    return std::ranges::max(GetStatus().nodes, {}, used).id;
  }
  void ReadUntilFlashFails(Step step) {
    EXPECT_TRUE(Eventually([&] {
      Must(flow().Read(step++ % kBacklog));
      return TotalNow(&NodeUsage::flash_errors) > 0;
    }));
  }

 private:
  std::optional<Flow> flow_;
};

TEST_F(Spill, WritesNothingWhileReadersKeepUp) {
  StartWith();
  for (Step step = 0; step < 2 * kBacklog; ++step) {
    Must(flow().Produce(step));
    if (step > 0) Must(flow().Consume(step - 1));
  }
  EXPECT_EQ(TotalNow(&NodeUsage::spilled_bytes), 0);
}

TEST_F(Spill, HoldsABacklogLargerThanMemoryAndGivesTheSpaceBack) {
  StartWith();
  ASSERT_TRUE(Ok(flow().Produce(0, kBacklog)));
  EXPECT_GT(TotalNow(&NodeUsage::flash_used), 0);
  EXPECT_TRUE(Ok(flow().Consume(0, kBacklog)));
  AwaitEmpty();
  for (NodeId node = 0; node < nodes(); ++node) EXPECT_THAT(Segments(node), testing::IsEmpty());
}

TEST_F(Spill, KeepsInMemoryTheStepThatIsReadNext) {
  StartWith();
  Must(flow().Produce(0, kBacklog));
  EXPECT_GT(BufferOf(flow(), 0).memory_bytes, flow().spec().bytes);
  Skip(1, kBacklog);
  Must(flow().Consume(0));
  EXPECT_EQ(TotalNow(&NodeUsage::flash_read_bytes), 0);
}

TEST_F(Spill, WritesNothingTwiceHoweverOftenStepsAreRead) {
  StartWith();
  Must(flow().Produce(0, kBacklog));
  Must(flow().Read(0, kBacklog));
  Must(flow().Produce(kBacklog, kBacklog + 4));
  Must(flow().Read(0, kBacklog));
  AwaitSettled();
}

TEST_F(Spill, ReadsABacklogBackOnceWhileWritersGoOn) {
  constexpr Step kSteps = 2 * kBacklog;
  StartWith();
  // Each reader wants a third of every row, and so touches every page of every fragment.
  Flow crossed = NewFlow({.bytes = 8 * kMiB, .producers = 4, .consumers = 3, .columns = 256});
  Must(crossed.Produce(0, kBacklog));
  auto writers = InBackground([&] { return crossed.Produce(kBacklog, kSteps); });
  Must(crossed.Consume(0, kSteps));
  Must(writers.get());

  const std::uint64_t read_back = TotalNow(&NodeUsage::flash_read_bytes);
  EXPECT_GT(read_back, 0);
  EXPECT_LE(read_back, TotalNow(&NodeUsage::spilled_bytes));
  EXPECT_LE(read_back, kSteps * crossed.spec().bytes);
}

TEST_F(Spill, FetchesAnOpenStepAndTheNextBeforeTheyAreAskedForWithoutTheirParity) {
  StartWith();
  Must(flow().Produce(0, kBacklog));
  AwaitSettled();
  Step first = 0;
  const auto in_memory = [&](Step step) { return BufferOf(flow(), step).memory_bytes > 0; };
  while (in_memory(first) || in_memory(first + 1)) ASSERT_LT(++first + 1, kBacklog);
  Skip(0, first);
  Skip(first + 2, kBacklog);
  ASSERT_EQ(TotalNow(&NodeUsage::flash_read_bytes), 0);
  const OpenStep open = Must(flow().reader().Open(first));
  AwaitStatus("two steps to be fetched", [&](const ClusterStatus& status) {
    return Total(status, &NodeUsage::flash_read_bytes) >= 2 * flow().spec().bytes;
  });
  Must(flow().Get(open, 0));
  EXPECT_LT(TotalNow(&NodeUsage::flash_read_bytes), flow().spec().bytes * 5 / 2);
}

TEST_F(Spill, NeverEvictsAStepThatIsFillingOrBeingRead) {
  StartWith();
  Must(flow().Produce(0, 2));
  Must(flow().Put(2, 0));
  Must(flow().Produce(3));
  const OpenStep open = Must(flow().reader().Open(3));
  const std::uint64_t filling = BufferOf(flow(), 2).memory_bytes;
  const std::uint64_t reading = BufferOf(flow(), 3).memory_bytes;
  ASSERT_GT(reading, flow().spec().bytes);

  for (Step step = 4; step < kBacklog; ++step) {
    Must(flow().Produce(step));
    ASSERT_EQ(BufferOf(flow(), 2).memory_bytes, filling);
    ASSERT_EQ(BufferOf(flow(), 3).memory_bytes, reading);
  }
  for (Rank rank = 1; rank < 4; ++rank) Must(flow().Put(2, rank));
  Skip(4, kBacklog);
  EXPECT_TRUE(Ok(flow().Consume(2, 4)));
  EXPECT_EQ(TotalNow(&NodeUsage::flash_read_bytes), 0);
}

TEST_F(Spill, MakesRoomOutOfAStepOnlyOnceItsReaderLetsGoOrDies) {
  StartWith();
  Flow large = NewFlow({.bytes = 38 * kMiB});  // Two would not fit, even with the reserve.
  Must(large.Produce(0));
  const auto reader = StartRank(large.spec(), 0, {{Verb::kGetNext, 0}, {Verb::kGetNext, 1}});
  AwaitState(large, 0, BufferState::kReading);
  ASSERT_EQ(FillUp(large, 1, 2s), 1);
  EXPECT_GT(BufferOf(large, 0).memory_bytes, large.spec().bytes);

  reader->Signal(SIGKILL);
  EXPECT_TRUE(Ok(large.Produce(1)));
  AwaitEvicted(large, 0);
  EXPECT_TRUE(Ok(large.Consume(0, 2)));
}

TEST_F(Spill, KeepsADeadProducersStepInMemoryWhileNewerOnesLeave) {
  StartWith();
  Flow dead = NewFlow({.bytes = 16 * kMiB, .producers = 4, .fill_timeout = 1s});
  for (const Rank rank : {0, 1, 2}) Must(dead.Put(0, rank));
  ASSERT_TRUE(WasKilled(RunRank(dead.spec(), 3, {{Verb::kAttach}, {Verb::kDie}})));
  ASSERT_TRUE(FailsWith(dead.reader().Open(0, kPatience), Code::kIncomplete, "rank 3"));
  Must(dead.Produce(1, 8));
  const std::vector<BufferStatus> steps = GetStatus().buffers;
  EXPECT_EQ(steps.front().flash_bytes, 0);
  EXPECT_GT(steps.front().memory_bytes, steps.front().written_bytes);
  EXPECT_TRUE(std::ranges::any_of(
      steps, [](const BufferStatus& step) { return step.memory_bytes < step.written_bytes; }));

  EXPECT_TRUE(Succeeded(RunRank(dead.spec(), 3, {{Verb::kPut}})));
  EXPECT_TRUE(Ok(dead.Consume(0, 8)));
  AwaitEmpty();
}

TEST_F(Spill, PacksSmallPutsIntoLargeFiles) {
  StartWith();
  Flow small = NewFlow({.bytes = 512 * kKiB, .producers = 16});
  Must(small.Produce(0, 150));
  AwaitSettled();
  EXPECT_GT(GetStatus().nodes[0].usage.flash_used / Segments(0).size(), 512 * kKiB);
  EXPECT_TRUE(Ok(small.Consume(0, 150)));
}

TEST_F(Spill, LeavesNothingInThePageCache) {
  StartWith();
  struct statfs info {};
  if (::statfs(FlashOf(0).c_str(), &info) == 0 && info.f_type == TMPFS_MAGIC) {
    GTEST_SKIP() << "the temporary folder is itself in memory";
  }
  Must(flow().Produce(0, kBacklog));
  Must(flow().Read(0, kBacklog));
  for (NodeId node = 0; node < nodes(); ++node) {
    ASSERT_THAT(Segments(node), testing::Not(testing::IsEmpty()));
    for (const fs::path& segment : Segments(node)) EXPECT_EQ(CachedPages(segment), 0) << segment;
  }
}

using BadFlash = Spill;

TEST_F(BadFlash, WhenFullRefusesPutsAsRetryableUntilReadersCatchUp) {
  StartWith(16 * kMiB);
  const Step refused = FillUp(flow(), 0, 3s);
  const auto put = [&](Timeout timeout) { return flow().Put(refused, 0, timeout); };
  EXPECT_TRUE(FailsWith(Impatiently(put), Code::kBackpressure));
  std::string logs;
  for (const NodeStatus& node : GetStatus().nodes) {
    EXPECT_LE(node.usage.flash_used, 16 * kMiB);
    EXPECT_LT(cluster().Log(node.id).size(), 4 * kKiB);
    logs += cluster().Log(node.id);
  }
  EXPECT_THAT(logs, testing::HasSubstr("flash has no room for"));
  EXPECT_TRUE(Ok(flow().Consume(0, refused)));
  // As many steps fit again, unless puts have left out a shunned node, and so taken more room.
  EXPECT_TRUE(Ok(flow().Produce(refused)));
  Step waiting = refused + 1;
  EXPECT_TRUE(Eventually([&] {
    waiting = FillUp(flow(), waiting, 1s);
    if (waiting < refused + refused * 2 / 3) return false;
    return waiting >= 2 * refused || std::ranges::any_of(GetStatus().nodes, [&](const auto& node) {
             return cluster().Log(node.id).find("is shunned") != std::string::npos;
           });
  }));
  AwaitStatus("flash to be used again", [&](const ClusterStatus& status) {
    return std::ranges::any_of(status.buffers, &BufferStatus::flash_bytes);
  });
  EXPECT_TRUE(Ok(flow().Consume(refused, waiting)));
  EXPECT_TRUE(Ok(flow().Produce(waiting)));
  EXPECT_TRUE(Ok(flow().Consume(waiting)));
  AwaitEmpty();
}

TEST_F(BadFlash, WhenSlowDelaysProducersWithoutAnError) {
  StartWith(256 * kMiB, 4 * kMiB);
  EXPECT_TRUE(Ok(flow().Produce(0, 12)));
  EXPECT_TRUE(Ok(flow().Consume(0, 12)));
}

TEST_F(BadFlash, WhenWritesFailKeepsStepsInMemoryAndResumesUnaided) {
  StartWith();
  for (NodeId node = 0; node < nodes(); ++node) Unplug(node);
  const Step refused = FillUp(flow());
  AwaitStatus("a flash error", [](const ClusterStatus& status) {
    return Total(status, &NodeUsage::flash_errors) > 0;
  });
  const auto put = [&](Timeout timeout) { return flow().Put(refused, 0, timeout); };
  EXPECT_TRUE(FailsWith(Impatiently(put), Code::kBackpressure));
  EXPECT_TRUE(Ok(flow().Read(0, refused)));

  for (NodeId node = 0; node < nodes(); ++node) Plug(node);
  EXPECT_TRUE(Ok(flow().Produce(refused, kBacklog)));
  EXPECT_TRUE(Ok(flow().Consume(0, kBacklog)));
}

TEST_F(BadFlash, WhenOneDeviceCannotBeReadGetsRebuildFromParity) {
  StartWith();
  Must(flow().Produce(0, kBacklog));
  Unplug(1);
  EXPECT_TRUE(Ok(flow().Consume(0, kBacklog)));
  Plug(1);
  AwaitEmpty();
}

TEST_F(BadFlash, WhenNoDeviceCanBeReadGetsAreRetryableAndNothingIsLost) {
  StartWith();
  Must(flow().Produce(0, kBacklog));
  const Step evicted = Evicted();
  for (NodeId node = 0; node < nodes(); ++node) Unplug(node);
  EXPECT_TRUE(
      FailsWith(flow().Get(Must(flow().reader().Open(evicted)), 0, 2s), Code::kUnavailable));
  for (NodeId node = 0; node < nodes(); ++node) Plug(node);
  EXPECT_TRUE(Ok(flow().Consume(0, kBacklog)));
}

TEST_F(BadFlash, WhenOneDeviceIsCorruptedGetsStayExact) {
  StartWith();
  Must(flow().Produce(0, kBacklog));
  CorruptFlash(FullestFlash());
  EXPECT_TRUE(Ok(flow().Read(0, kBacklog)));
  ReadUntilFlashFails(0);
  AwaitProtected();
  EXPECT_TRUE(Ok(flow().Consume(0, kBacklog)));
  AwaitEmpty();
}

TEST_F(BadFlash, WhenEveryDeviceIsCorruptedGetsSaySoAndNeverLie) {
  StartWith();
  Must(flow().Produce(0, kBacklog));
  for (NodeId node = 0; node < nodes(); ++node) CorruptFlash(node);
  int lost = 0;
  for (Step step = 0; step < kBacklog; ++step) {
    const Status read = flow().Read(step);
    EXPECT_TRUE(read || FailsWith(read, Code::kDataLost)) << Describe(read.error());
    lost += read ? 0 : 1;
  }
  EXPECT_GT(lost, 0);
}

TEST_F(BadFlash, WhenProtectedAfterOneBadReadCoversAnotherDevice) {
  StartWith();
  Must(flow().Produce(0, kBacklog));
  AwaitSettled();
  const NodeId bad = FullestFlash();
  CorruptFlash(bad);
  ReadUntilFlashFails(Evicted());
  AwaitProtected();
  CorruptFlash((bad + 1) % nodes());
  EXPECT_TRUE(Ok(flow().Consume(0, kBacklog)));
}

TEST_F(BadFlash, WhenFilesAreDeletedPastTheParityGetsSayLost) {
  StartWith();
  Must(flow().Produce(0, kBacklog));
  AwaitSettled();
  const Step evicted = Evicted();
  for (const NodeId node : {1, 2, 3}) {
    for (const fs::path& segment : Segments(node)) fs::remove(segment);
  }
  EXPECT_TRUE(FailsWith(flow().Read(evicted), Code::kDataLost));
  EXPECT_TRUE(Ok(flow().Produce(kBacklog, kBacklog + 8)));
}

TEST_F(BadFlash, WhenFilesAreCutShortOrDeletedARestartRepairsThem) {
  StartWith();
  Must(flow().Produce(0, kBacklog));
  Must(cluster().Kill(0));
  bool cut = false;
  for (const fs::path& segment : Segments(0)) {
    if (cut) fs::resize_file(segment, fs::file_size(segment) / 3);
    if (!cut) fs::remove(segment);
    cut = !cut;
  }
  Revive(0);
  Must(cluster().Wipe(1));
  EXPECT_TRUE(Ok(flow().Consume(0, kBacklog)));
}

using SpilledSteps = Spill;

TEST_F(SpilledSteps, SurviveTheLossOfEveryNodeInTurn) {
  StartWith();
  Must(flow().Produce(0, kBacklog));
  for (NodeId node = 0; node < nodes(); ++node) {
    Must(cluster().Wipe(node));
    if (node == 0) Must(flow().Read(0, kBacklog));
    Revive(node);
  }
  EXPECT_TRUE(Ok(flow().Consume(0, kBacklog)));
  AwaitEmpty();
}

TEST_F(SpilledSteps, AreRepairedOntoOtherNodesWhenOneStaysDown) {
  StartWith();
  Must(flow().Produce(0, kBacklog));
  Must(cluster().Wipe(0));
  AwaitNode(0, NodeState::kDead);
  AwaitProtected();
  Must(cluster().Wipe(1));
  EXPECT_TRUE(Ok(flow().Consume(0, kBacklog)));
}

TEST_F(SpilledSteps, SurviveAKillOfEveryNodeAtOnce) {
  StartWith();
  Must(flow().Produce(0, kBacklog));
  for (NodeId node = 0; node < nodes(); ++node) Must(cluster().Kill(node));
  Must(cluster().Up());
  EXPECT_TRUE(Ok(flow().Produce(kBacklog, kBacklog + 4)));
  EXPECT_TRUE(Ok(flow().Consume(0, kBacklog + 4)));
  AwaitEmpty();
}

TEST_F(SpilledSteps, MoveOffANodeThatIsDrained) {
  StartWith();
  Must(flow().Produce(0, kBacklog));
  Must(flow().client().DrainNode(0));
  AwaitNode(0, NodeState::kRemoved);
  AwaitProtected();
  Must(cluster().Wipe(1));
  EXPECT_TRUE(Ok(flow().Consume(0, kBacklog)));
}

}  // namespace
}  // namespace sluice::test
