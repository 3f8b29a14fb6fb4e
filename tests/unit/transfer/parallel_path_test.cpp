#include "transfer/parallel_path.h"

#include <gtest/gtest.h>

#include <deque>
#include <filesystem>
#include <random>
#include <set>
#include <thread>

#include "io/event_loop.h"
#include "port/data_server.h"

namespace sluice::transfer {
namespace {

using geometry::Strided;

constexpr Generation kParallelGeneration{7};
constexpr NodeId kNodes = 5;
constexpr std::uint64_t kSectionBytes = 100 * kKiB;

wire::Credentials Credentials() { return {"test", {std::byte{1}}}; }

// A store and its server, on a real port.
class Node {
 public:
  Node(io::EventLoop& loop, NodeId id)
      : store_(store::Store::Open({.arena = arena_, .owner = id + 1U}).value()),
        server_(port::DataServer::Create(loop, *store_, {id, Incarnation{1}})),
        listener_(io::Listener::Bind({&loop}, {"127.0.0.1", 0}).value()) {
    listener_->Start([this, &loop](std::size_t /*index*/, std::unique_ptr<io::Channel> channel) {
      if (server_) server_->Serve(wire::Admit(loop, std::move(channel), Credentials()));
    });
  }

  [[nodiscard]] Address address() const { return {"127.0.0.1", listener_->port()}; }
  // Closes its connections and refuses new ones, keeping the port from other tests.
  void Crash() { server_.reset(); }

 private:
  Bytes arena_ = Bytes(16 * kMiB);
  std::unique_ptr<store::Store> store_;
  std::unique_ptr<port::DataServer> server_;
  std::unique_ptr<io::Listener> listener_;
};

std::set<std::filesystem::path> Threads() {
  return {std::filesystem::directory_iterator("/proc/self/task"), {}};
}

// The nodes share the test's loop, so that only the lanes are threads.
class ParallelPathTest : public testing::Test {
 protected:
  ParallelPathTest() {
    for (NodeId id = 0; id < kNodes; ++id) {
      const Address data = nodes.emplace_back(*loop, id).address();
      map.nodes.push_back({.control = data, .data = data, .domain = id, .state = NodeState::kUp});
    }
    path->SetMap(map);
    std::mt19937 random;  // NOLINT: the same bytes each time
    for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
  }

  template <class T, class Start>
  Result<T> Await(Start start) {
    std::optional<Result<T>> result;
    std::unique_ptr<Transfer> transfer = start([&](Result<T> outcome) {
      result = std::move(outcome);
      transfer.reset();
    });
    while (!result) loop->RunOnce(1s);
    return *result;
  }

  PutJob JobFor(const Bytes& source) {
    return {
        kParallelGeneration, {{source.data(), {.run_bytes = source.size()}}}, 0, [this](PutId put) {
          abandoned.insert(put);
        }};
  }
  Result<StoredPut> Put() {
    return Await<StoredPut>([&](auto done) { return path->Put(JobFor(bytes), done); });
  }
  static GetJob JobFor(const Placement& placement, Bytes& into) {
    const Strided all{.run_bytes = into.size()};
    return {kParallelGeneration, {placement}, {{0, all, into.data(), all}}};
  }
  Result<Bytes> Get(const Placement& placement) {
    Bytes got(bytes.size());
    return Await<void>([&](auto done) { return path->Get(JobFor(placement, got), done); }).map([&] {
      return got;
    });
  }
  // After this, puts and gets have four threads each.
  Placement WarmUp() {
    const Placement placement = Put().and_then([&](const auto&) { return Put(); })->placement;
    for (int i = 0; i < 2; ++i) EXPECT_TRUE(Get(placement) == bytes);
    return placement;
  }

  std::unique_ptr<io::EventLoop> loop = io::EventLoop::Create().value();
  std::deque<Node> nodes;
  ClusterMap map{.policy = {.min_fragment_bytes = 8 * kKiB, .max_fragment_bytes = 16 * kKiB}};
  double busy = 1;
  std::unique_ptr<DataPath> path = CreateParallelPath(
      *loop, Credentials(), {4, kSectionBytes, [this] { return [this] { return busy; }; }});
  Bytes bytes = Bytes(kMiB + 123);
  std::set<PutId> abandoned;
};

TEST_F(ParallelPathTest, StartsThreadsOnlyWhileItsOwnIsBusy) {
  std::thread([] {}).join();  // A sanitizer starts a thread of its own with the first.
  // Names, not counts: a thread is still listed for a moment after it has been joined.
  const auto none_are_new = [before = Threads()] {
    return std::ranges::includes(before, Threads());
  };
  busy = 0.1;
  WarmUp();
  EXPECT_TRUE(none_are_new());
  busy = 1;
  WarmUp();
  EXPECT_FALSE(none_are_new());
}

TEST_F(ParallelPathTest, APutHasTheSameBytesAndDigestOnAnyNumberOfThreads) {
  const Digest digest =
      Await<Digest>([&](auto done) { return path->DigestOnly(JobFor(bytes), done); }).value();
  for (int round = 0; round < 3; ++round) {
    const StoredPut stored = Put().value();
    EXPECT_EQ(stored.digest, digest);
    // As a rule that is every node, but fragments move away from one that answers late.
    std::set holders(stored.placement.nodes.begin(), stored.placement.nodes.end());
    holders.erase(kNoNode);
    EXPECT_GE(holders.size(), stored.placement.striping.width());
    EXPECT_TRUE(std::ranges::equal(stored.receipts, holders, {}, &Receipt::node));
    EXPECT_TRUE(Get(stored.placement) == bytes);
  }
  EXPECT_TRUE(abandoned.empty());
}

TEST_F(ParallelPathTest, AFirstPutTakesMoreThreadsOnItsWay) {
  std::thread([] {}).join();
  const auto before = Threads();
  path = CreateParallelPath(*loop, Credentials(),
                            {4, kSectionBytes, [] { return [] { return 1.0; }; }, 0ms});
  path->SetMap(map);
  const Bytes some = bytes;
  for (int copy = 0; copy < 15; ++copy) bytes.insert(bytes.end(), some.begin(), some.end());
  const StoredPut stored = Put().value();
  EXPECT_FALSE(std::ranges::includes(before, Threads()));
  EXPECT_EQ(stored.digest, Await<Digest>([&](auto done) {
                             return path->DigestOnly(JobFor(bytes), done);
                           }).value());
  EXPECT_FALSE(abandoned.contains(stored.placement.put));
  EXPECT_TRUE(Get(stored.placement) == bytes);
}

TEST_F(ParallelPathTest, DividesStridedPartsOfSeveralPuts) {
  const std::vector puts{WarmUp(), Put()->placement};
  const Strided rows{.offset = 5, .run_bytes = 700, .axes = {{300, 1000}}};
  const Strided packed{.run_bytes = rows.bytes()};
  Bytes expected(rows.bytes());
  geometry::Gather(bytes.data(), rows, 0, expected);
  std::vector got(3, Bytes(rows.bytes()));
  GetJob job{kParallelGeneration, puts};
  for (std::uint32_t i = 0; i < got.size(); ++i)
    job.parts.push_back({i % 2, rows, got[i].data(), packed});
  ASSERT_TRUE(Await<void>([&](auto done) { return path->Get(job, done); }));
  EXPECT_TRUE(got == std::vector(3, expected));
}

TEST_F(ParallelPathTest, GoesAroundOneLostNodeAndReportsMore) {
  WarmUp();
  nodes[0].Crash();
  const Placement around = Put()->placement;
  EXPECT_EQ(std::ranges::count(around.nodes, 0), 0);
  nodes[1].Crash();
  EXPECT_TRUE(Get(around) == bytes);
  nodes[2].Crash();
  EXPECT_FALSE(Get(around));
}

TEST_F(ParallelPathTest, StartsAgainNarrowerIfItsStripesNoLongerFit) {
  WarmUp();
  nodes[0].Crash();
  nodes[1].Crash();
  const StoredPut stored = Put().value();
  EXPECT_EQ(stored.placement.striping.width(), 3U);
  EXPECT_FALSE(abandoned.empty());
  EXPECT_FALSE(abandoned.contains(stored.placement.put));
  EXPECT_TRUE(Get(stored.placement) == bytes);
}

// A sanitizer also sees any use of the memory that is freed here.
TEST_F(ParallelPathTest, CancellingLetsGoOfTheCallersMemory) {
  const Placement placement = WarmUp();
  for (int turns = 0; turns < 8; ++turns) {
    const Bytes source = bytes;
    Bytes target(bytes.size());
    bool cancelled = false;
    const auto done = [&](const auto& /*result*/) { EXPECT_FALSE(cancelled); };
    auto put = path->Put(JobFor(source), done);
    auto get = path->Get(JobFor(placement, target), done);
    for (int turn = 0; turn < turns; ++turn) loop->RunOnce(1ms);
    put.reset();
    get.reset();
    cancelled = true;
    std::ranges::fill(target, std::byte{0});
    EXPECT_TRUE(Get(placement) == bytes);
    EXPECT_TRUE(target == Bytes(bytes.size()));
  }
  EXPECT_FALSE(abandoned.empty());
}

}  // namespace
}  // namespace sluice::transfer
