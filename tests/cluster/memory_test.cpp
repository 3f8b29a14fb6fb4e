// Memory as the kernel counts it, on nodes and in clients; and transfers of several gigabytes.
#include <sys/resource.h>
#include <unistd.h>

#include <deque>
#include <fstream>
#include <numeric>

#include "cluster/harness/flow_test.h"
#include "launch/machine.h"
#include "launch/process.h"

namespace sluice::test {
namespace {

// Resets this process's peak resident size to its present one, and returns that.
std::uint64_t ResetPeakRss() {
  std::ofstream("/proc/self/clear_refs") << "5";
  return launch::PeakRssBytes(::getpid());
}

std::uint64_t GrowthSince(std::uint64_t rss) {
  return std::max(launch::PeakRssBytes(::getpid()), rss) - rss;
}

// Puts every other element from `first` on, each as a piece of its own, and does not seal.
Status PutSpecks(Flow& flow, Step step, std::uint64_t first, std::uint64_t count, Timeout timeout) {
  const std::uint64_t value = 0;
  std::vector<Source> pieces;
  for (std::uint64_t at = first; at < first + count; ++at) {
    pieces.push_back({kArray, {{2 * at}, {1}}, DType::kUint64, &value});
  }
  return flow.writer().Put(step, flow.spec().declaration(), pieces,
                           {.seal = false, .timeout = timeout});
}

class Memory : public FlowTest {
 protected:
  void SetUp() override {
    if (kSanitized) GTEST_SKIP() << "a sanitizer's shadow memory would be counted";
  }

  void ExpectNodesWithinBudget() {
    for (NodeId node = 0; node < nodes(); ++node) {
      EXPECT_LE(cluster().PeakRssBytes(node), cluster().options().memory) << "node " << node;
    }
  }
  std::uint64_t LargestNodeRss() {
    std::uint64_t largest = 0;
    for (NodeId node = 0; node < nodes(); ++node) {
      largest = std::max(largest, cluster().PeakRssBytes(node));
    }
    return largest;
  }
  // Fills memory and flash, loses a node, and reads everything back while it is rebuilt.
  void SpillAndRebuild(Flow& flow, Step steps) {
    Must(flow.Produce(0, steps));
    EXPECT_GT(TotalNow(&NodeUsage::spilled_bytes), 0);
    ExpectNodesWithinBudget();
    Must(cluster().Wipe(0));
    Must(cluster().Start(0));
    EXPECT_TRUE(Ok(flow.Read(0, steps)));
    AwaitProtected();
  }
};

TEST_F(Memory, TheSmallestNodesStayInBudgetWhileSpillingAndRebuilding) {
  Start({.nodes = 4, .memory = kSmallestNode, .flash = 256 * kMiB});
  Flow flow = NewFlow({.bytes = 16 * kMiB, .producers = 16, .consumers = 3});
  SpillAndRebuild(flow, 12);
  ExpectNodesWithinBudget();
}

TEST_F(Memory, TheSmallestNodesStayInBudgetWhileTensOfThousandsOfCallsWait) {
  constexpr std::size_t kClients = 9;
  constexpr int kCallsEach = 6'000;
  Start({.memory = kSmallestNode});
  Flow flow = NewFlow({.bytes = 4 * kKiB});
  std::vector<Pending<OpenStep>> opens;
  std::vector<Client> clients;
  while (clients.size() < kClients) {
    const Reader reader =
        Must(clients.emplace_back(Connect()).OpenReader(flow.stream(), kGroup, 0));
    for (int call = 0; call < kCallsEach; ++call) opens.push_back(reader.StartOpen(0, kPatience));
  }
  for (const Client& client : clients) AwaitEarlierOpens(client);
  ASSERT_TRUE(std::ranges::none_of(opens, &Pending<OpenStep>::Done));
  Must(flow.Produce(0));
  for (Pending<OpenStep>& open : opens) Must(open.Wait());
  ExpectNodesWithinBudget();
}

TEST_F(Memory, TheSmallestNodesStayInBudgetUnderABacklogOfTinyPuts) {
  constexpr Rank kRanks = 512;
  Start({.memory = kSmallestNode});
  Flow flow = NewFlow({.bytes = kRanks * sizeof(std::uint64_t), .producers = kRanks});
  const Step waiting = FillUp(flow);
  ExpectNodesWithinBudget();
  Must(cluster().Wipe(0));
  Revive(0);
  EXPECT_TRUE(Ok(flow.Consume(0, waiting)));
  ExpectNodesWithinBudget();
}

// Each new client is served by the next thread, which then indexes a whole node's fragments.
TEST_F(Memory, NodesStayInBudgetWhenTheMostThreadsTakeTurns) {
  constexpr std::uint32_t kThreads = 64;
  Start({.memory = 96 * kMiB,
         .policy = {.min_fragment_bytes = kBlockBytes, .max_fragment_bytes = kBlockBytes},
         .threads = kThreads});
  for (Step step = 0; step < kThreads; ++step) {
    Flow flow = NewFlow({.bytes = 52 * kMiB});
    Must(flow.Produce(step));
    Must(flow.Consume(step));
  }
  ExpectNodesWithinBudget();
}

TEST_F(Memory, TheSmallestNodesStayInBudgetUnderEndlessDeclarations) {
  Start({.memory = kSmallestNode});
  const Client client = Connect();
  Declaration declaration{.consumers = {{kGroup, 1}}, .fill_timeout = kNever};
  Status declared;
  for (Step step = 0; declared; ++step) {
    declaration.arrays.clear();
    for (int array = 0; array < 200; ++array) {
      declaration.arrays.push_back({fmt::format("{}-{}", step, array), DType::kInt8, {1}});
    }
    declared = Impatiently(
        [&](Timeout timeout) { return client.Declare("ocean", step, declaration, timeout); });
  }
  EXPECT_TRUE(FailsWith(declared, Code::kBackpressure, "the ledger is full"));
  ExpectNodesWithinBudget();
}

TEST_F(Memory, TheSmallestNodesStayInBudgetUnderEndlessStreams) {
  Start({.memory = kSmallestNode});
  const Client client = Connect();
  const Declaration declaration = FlowSpec{.bytes = 0}.declaration();
  Status declared;
  for (int stream = 0; declared && stream < 20'000; ++stream) {
    declared = Impatiently([&](Timeout timeout) {
      return client.Declare(fmt::format("{:0200}", stream), 0, declaration, timeout);
    });
  }
  EXPECT_TRUE(FailsWith(declared, Code::kBackpressure, "the ledger is full"));
  ExpectNodesWithinBudget();
}

TEST_F(Memory, WritersAndDeclarationsWaitForRoomInAFullLedger) {
  Start({.memory = kSmallestNode});
  const Client client = Connect();
  const Declaration declaration = FlowSpec{.bytes = 0}.declaration();
  const auto declare = [&](int stream, Timeout timeout) {
    return client.Declare(fmt::format("{:0200}", stream), 0, declaration, timeout);
  };
  int streams = 0;
  while (Impatiently([&](Timeout timeout) { return declare(streams, timeout); })) ++streams;
  std::vector<Writer> writers;
  const std::string stream = fmt::format("{:0200}", 0);
  const auto open = [&](Timeout timeout) {
    return client.OpenWriter(stream, static_cast<Rank>(writers.size()), timeout);
  };
  while (Result<Writer> writer = Impatiently(open)) writers.push_back(*writer);

  auto declaring = InBackground([&] { return declare(streams, kPatience); });
  auto opening = InBackground([&] { return open(kPatience); });
  EXPECT_TRUE(FailsWith(Impatiently(open), Code::kBackpressure, "the ledger is full"));
  for (int full = 1; full < streams; ++full) {
    Must(client.Abort(fmt::format("{:0200}", full), 0, kPatience));
  }
  EXPECT_TRUE(Ok(declaring.get()));
  EXPECT_TRUE(Ok(opening.get()));
}

TEST_F(Memory, TheSmallestNodesRefuseAStepCutIntoMorePiecesThanTheyCanTrack) {
  constexpr std::uint64_t kPieces = 1'000;
  Start({.memory = kSmallestNode});
  Flow flow = NewFlow({.bytes = 8 * kMiB});
  Status put;
  for (std::uint64_t first = 0; put && first < 500 * kPieces; first += kPieces) {
    put = PutSpecks(flow, 0, first, kPieces, kPatience);
  }
  EXPECT_TRUE(FailsWith(put, Code::kTooLarge, "--memory"));
  ExpectNodesWithinBudget();
}

TEST_F(Memory, TheSmallestNodesLendTheLedgerMemoryAndTakeItBack) {
  constexpr std::uint64_t kPieces = 10'000;
  Start({.memory = kSmallestNode});
  const std::uint64_t capacity = GetStatus().nodes[0].usage.memory_capacity;
  Flow fine = NewFlow({.bytes = 4 * kMiB});
  for (std::uint64_t first = 0; first < 16 * kPieces; first += kPieces) {
    ASSERT_TRUE(Ok(PutSpecks(fine, 0, first, kPieces, kPatience)));
  }
  AwaitStatus("a loan", [&](const ClusterStatus& status) {
    return status.nodes[0].usage.memory_capacity < capacity - 4 * kMiB;
  });
  ExpectNodesWithinBudget();
  Must(Connect().Abort(fine.spec().stream, 0, kPatience));

  Flow large = NewFlow({.stream = "large", .bytes = 24 * kMiB});
  ASSERT_TRUE(Ok(large.Produce(0, 1)));
  AwaitStatus("the loan's end", [&](const ClusterStatus& status) {
    return status.nodes[0].usage.memory_capacity == capacity;
  });
  EXPECT_TRUE(Ok(large.Consume(0, 1)));
  ExpectNodesWithinBudget();
}

TEST_F(Memory, TheSmallestNodesRefuseCallsThatTheyHaveNoRoomToUnpack) {
  Start({.memory = kSmallestNode});
  Flow flow = NewFlow({.bytes = 8 * kMiB});
  EXPECT_TRUE(FailsWith(PutSpecks(flow, 0, 0, kMaxPieces, kPatience), Code::kTooLarge, "--memory"));
  Declaration declaration{.consumers = {{kGroup, 1}}};
  while (declaration.arrays.size() < kMaxArrays) {
    declaration.arrays.push_back({std::to_string(declaration.arrays.size()), DType::kInt8, {1}});
  }
  EXPECT_TRUE(
      FailsWith(Connect().Declare("ice", 0, declaration, kPatience), Code::kTooLarge, "--memory"));
  ExpectNodesWithinBudget();
}

TEST_F(Memory, TheSmallestNodesServeTheGetWithTheMostPieces) {
  Start({.memory = kSmallestNode});
  Flow flow = NewFlow({.bytes = 2 * kMaxPieces * sizeof(std::uint64_t)});
  std::vector<std::uint64_t> words(2 * kMaxPieces);
  std::iota(words.begin(), words.end(), 0);
  Must(flow.writer().Put(0, flow.spec().declaration(),
                         {{Source{kArray, {{0}, {words.size()}}, DType::kUint64, words.data()}}},
                         {.timeout = kPatience}));
  std::vector<std::uint64_t> got(kMaxPieces);
  std::vector<Target> pieces;
  for (std::uint64_t at = 0; at < got.size(); ++at) {
    pieces.push_back({kArray, {{2 * at}, {1}}, DType::kUint64, &got[at]});
  }
  Must(Must(flow.reader().Open(0, kPatience)).Get(pieces, kPatience));
  std::erase_if(words, [](std::uint64_t word) { return word % 2 == 1; });
  EXPECT_TRUE(got == words);
  ExpectNodesWithinBudget();
}

TEST_F(Memory, FinelyCutStepsThatFillAtOnceWaitForTheOldest) {
  constexpr std::uint64_t kPieces = 500;
  constexpr Step kSteps = 8;
  Start({.memory = kSmallestNode});
  Flow flow = NewFlow({.bytes = kMiB});
  Status put;
  std::uint64_t puts = 0;
  for (; put; ++puts) {
    put = Impatiently([&](Timeout timeout) {
      return PutSpecks(flow, 1 + puts % kSteps, puts * kPieces, kPieces, timeout);
    });
    if (puts == 0) Must(PutSpecks(flow, 0, 0, 1, kPatience));
  }
  EXPECT_TRUE(FailsWith(put, Code::kBackpressure, "the ledger is full"));
  EXPECT_TRUE(Ok(PutSpecks(flow, 0, 1, 20 * kPieces, kPatience)));
  ExpectNodesWithinBudget();
}

TEST_F(Memory, NodesStayInBudgetWhileAFullLedgerIsSentAsSnapshots) {
  constexpr Rank kRanks = 64;  // The records of more would leave the ledger.
  Start({.nodes = 4, .memory = 72 * kMiB});
  Flow flow = NewFlow({.bytes = kRanks * sizeof(std::uint64_t), .producers = kRanks});
  const Step waiting = FillUp(flow);
  for (NodeId node = 0; node < nodes(); ++node) {
    ExpectNodesWithinBudget();
    Must(node % 2 == 0 ? cluster().Wipe(node) : cluster().Kill(node));
    Revive(node);
  }
  EXPECT_TRUE(Ok(flow.Consume(0, waiting)));
  ExpectNodesWithinBudget();
}

TEST_F(Memory, StaysFlatOverTenThousandSmallSteps) {
  Start({.flash = 64 * kMiB});
  Flow flow = NewFlow({.bytes = 4 * kKiB, .queue_limit = 16});
  const auto pass = [&](Step first, Step end) {
    auto model = InBackground([&] { return flow.Produce(first, end); });
    Must(flow.Consume(first, end));
    Must(model.get());
    AwaitEmpty();
  };
  pass(0, 5'000);
  const std::uint64_t node_rss = LargestNodeRss();
  const std::uint64_t client_rss = ResetPeakRss();
  pass(5'000, 10'000);
  EXPECT_LT(LargestNodeRss() - node_rss, 2 * kMiB);
  EXPECT_LT(GrowthSince(client_rss), kMiB);
}

TEST_F(Memory, StaysFlatInAClientThatGetsAnArrayFiveHundredTimes) {
  Start();
  Flow flow = NewFlow({.bytes = 16 * kMiB});
  Must(flow.Produce(0));
  Slice slice(flow.spec(), 0, 0, 1);
  const std::uint64_t rss = ResetPeakRss();
  for (int round = 0; round < 500; ++round) {
    Must(Must(flow.reader().Open(0, kPatience)).Get(slice.Targets(), kPatience));
  }
  EXPECT_TRUE(Ok(slice.Verify()));
  EXPECT_LT(GrowthSince(rss), 16 * kMiB);
}

class HeavyMemory : public Memory {
 protected:
  void SetUp() override {
    Memory::SetUp();
    if (launch::FindMemoryLimit().bytes < 7 * kGiB) GTEST_SKIP() << "it needs 7 GiB of memory";
  }
};

TEST_F(HeavyMemory, AcknowledgedBytesFillTwoThirdsOfNineNodes) {
  constexpr std::uint64_t kNodeBytes = 512 * kMiB;
  Start({.nodes = 9, .memory = kNodeBytes});
  Flow flow = NewFlow({.bytes = 64 * kMiB, .producers = 8, .consumers = 3});
  const Step steps = FillUp(flow);
  EXPECT_GE(100 * steps * flow.spec().bytes / (9 * kNodeBytes), 65);
  ExpectNodesWithinBudget();
  Must(cluster().Kill(4));
  EXPECT_TRUE(Ok(flow.Consume(0, steps)));
  ExpectNodesWithinBudget();
}

TEST_F(HeavyMemory, NodesStayInBudgetWithThousandsOfClientsSpillingAndRebuilding) {
  constexpr Rank kClients = 2'000;
  rlimit files{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &files), 0);
  files.rlim_cur = files.rlim_max;
  if (files.rlim_max < 10 * kClients || ::setrlimit(RLIMIT_NOFILE, &files) != 0) {
    GTEST_SKIP() << "it needs " << 10 * kClients << " descriptors";
  }
  Start({.nodes = 4, .memory = 128 * kMiB, .flash = 512 * kMiB});
  const FlowSpec crowd{.stream = "crowd", .bytes = 32 * kMiB, .producers = kClients};
  std::deque<Flow> clients;
  for (Rank rank = 0; rank < kClients; ++rank) {
    Must(clients.emplace_back(Connect(), crowd).Put(0, rank));
  }
  Flow flow = NewFlow({.bytes = 32 * kMiB, .producers = 8, .consumers = 3});
  SpillAndRebuild(flow, 10);

  std::deque<Slice> slices;
  std::vector<Pending<void>> puts;
  for (Rank rank = 0; rank < kClients; ++rank) {
    const Slice& slice = slices.emplace_back(Slice::Produced(crowd, 1, rank));
    puts.push_back(clients[rank].writer(rank).StartPut(1, crowd.declaration(), slice.Sources(),
                                                       {.timeout = kPatience}));
  }
  for (Pending<void>& put : puts) Must(put.Wait());
  EXPECT_TRUE(Ok(clients[0].Consume(0, 2)));
  ExpectNodesWithinBudget();
}

TEST_F(HeavyMemory, AClientGrowsByUnder32MiBForAStridedGigabyte) {
  constexpr std::uint64_t kRow = 128;
  constexpr std::uint64_t kRows = kGiB / sizeof(std::uint64_t) / kRow;
  constexpr std::uint64_t kHaloedRow = kRow + 2;
  Start({.nodes = 9, .memory = 224 * kMiB});
  std::vector<std::uint64_t> field(kRows * kHaloedRow);
  std::iota(field.begin(), field.end(), 0);
  const Target interior{
      kArray, {{0, 0}, {kRows, kRow}}, DType::kUint64, &field[1], {kHaloedRow * 8, 8}};
  const Declaration declaration{{{kArray, DType::kUint64, interior.box.count}}, 1, {{kGroup, 1}}};

  const std::uint64_t rss = ResetPeakRss();
  Flow flow = NewFlow();
  Must(flow.writer().Put(
      0, declaration,
      {{Source{kArray, interior.box, interior.dtype, interior.data, interior.strides}}},
      {.timeout = kPatience}));
  std::ranges::fill(field, 0);
  Must(cluster().Kill(4));  // Rebuilding from parity takes the most memory.
  Must(Must(flow.reader().Open(0, kPatience)).Get({&interior, 1}, kPatience));
  EXPECT_LT(GrowthSince(rss), 32 * kMiB);

  const auto is_halo = [](std::size_t index) { return (index + 1) % kHaloedRow < 2; };
  std::size_t index = 0;
  while (index < field.size() && field[index] == (is_halo(index) ? 0 : index)) ++index;
  EXPECT_EQ(index, field.size());
}

using HeavyTransfers = Memory;

TEST_F(HeavyTransfers, OnePutAndOneGetPassTwoAndFourGigabytes) {
  if (launch::FindMemoryLimit().bytes < 14 * kGiB) GTEST_SKIP() << "it needs 14 GiB of memory";
  Start({.nodes = 9, .memory = 704 * kMiB});
  Flow flow = NewFlow();
  std::vector<std::uint64_t> words(4 * kGiB / sizeof(std::uint64_t) + 1);
  for (const std::uint64_t bytes : {2 * kGiB + 1, 4 * kGiB + 1}) {
    const Step step = bytes / (4 * kGiB);
    const std::span whole = std::span(words).first(bytes / sizeof(std::uint64_t));
    const Box box{{0}, {bytes}};
    std::iota(whole.begin(), whole.end(), step);
    words[whole.size()] = 0x5a;
    Must(flow.writer().Put(step, {{{kArray, DType::kUint8, {bytes}}}, 1, {{kGroup, 1}}},
                           {{Source{kArray, box, DType::kUint8, words.data()}}},
                           {.timeout = kForever}));

    std::fill_n(words.begin(), whole.size() + 1, 0);
    const OpenStep open = Must(flow.reader().Open(step, kPatience));
    Must(open.Get({{Target{kArray, box, DType::kUint8, words.data()}}}, kForever));
    std::size_t index = 0;
    while (index < whole.size() && whole[index] == step + index) ++index;
    EXPECT_EQ(index, whole.size());
    EXPECT_EQ(words[whole.size()], 0x5a);
    Must(open.Release());
  }
  ExpectNodesWithinBudget();
}

}  // namespace
}  // namespace sluice::test
