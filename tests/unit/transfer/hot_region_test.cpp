// Many readers of the same few fragments.
#include <algorithm>

#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

constexpr std::size_t kFragmentBytes = 256 * kKiB;
constexpr std::size_t kReadersPerHost = 50;

class HotRegion : public testing::Test {
 protected:
  explicit HotRegion(std::size_t nodes = 10, std::size_t fragments = 8)
      : rig({.nodes = nodes, .policy = {}, .link = {.bytes_per_s = kGiB}, .stand_ins = true}),
        contents(rig.RandomBytes(fragments * kFragmentBytes)) {}

  // The first so many, by all readers at once. Returns how long that took.
  Duration ReadFragments(std::size_t readers, std::size_t fragments = 1) {
    const std::size_t bytes = fragments * kFragmentBytes;
    std::deque<Rig::Client> clients;
    std::deque<Bytes> copies;
    std::vector<std::unique_ptr<Transfer>> gets;
    std::size_t right = 0;
    for (std::size_t reader = 0; reader < readers; ++reader) {
      clients.push_back(rig.NewClient(fmt::format("reader{}", reader / kReadersPerHost)));
      Bytes& copy = copies.emplace_back(bytes);
      const geometry::Strided run{.run_bytes = bytes};
      gets.push_back(clients.back().path->Get(
          {kGeneration, {placement}, {{0, run, copy.data(), run}}}, [&](const Status& status) {
            EXPECT_TRUE(status) << status.error().message;
            right += std::ranges::equal(copy, std::span(contents).first(bytes)) ? 1 : 0;
          }));
    }
    const Instant began = rig.world().Now();
    EXPECT_TRUE(rig.world().RunUntil([&] { return right == readers; }));
    for (const Rig::Client& client : clients) client.process.Kill();
    return rig.world().Now() - began;
  }
  // In fragments.
  std::uint64_t SentBy(NodeId node) {
    return rig.node(node).store->Usage().sent_bytes / kFragmentBytes;
  }

  std::uint64_t SentByAll() {
    std::uint64_t total = 0;
    for (NodeId node = 0; node < rig.map().nodes.size(); ++node) total += SentBy(node);
    return total;
  }

  Rig rig;
  const Bytes contents;
  const Placement placement = rig.MustPut(contents);
  const NodeId holder = placement.nodes.front();
};

TEST_F(HotRegion, IsServedByAllTheNodes) {
  constexpr std::size_t kReaders = 600;
  const Duration took = ReadFragments(kReaders);
  for (NodeId node = 0; node < 10; ++node) EXPECT_LT(SentBy(node), kReaders / 4) << "node " << node;
  EXPECT_LE(SentByAll(), kReaders + kReaders / 50);
  EXPECT_LT(took, Duration(1s) * kReaders * kFragmentBytes / kGiB / 2);
}

TEST_F(HotRegion, AFewReadersStayWithTheHolder) {
  ReadFragments(20);
  EXPECT_EQ(SentBy(holder), 20);
}

TEST_F(HotRegion, ASmallCrowdAddsLittleTraffic) {
  ReadFragments(200);
  EXPECT_LT(SentBy(holder), 100);
  EXPECT_LE(SentByAll(), 204);
}

// One put lies on a dozen nodes, however many there are.
class HotPut : public HotRegion {
 protected:
  HotPut() : HotRegion(40, 16) {}
};

TEST_F(HotPut, IsServedByNodesThatDoNotHoldIt) {
  constexpr std::size_t kReaders = 600;
  constexpr std::size_t kAtOnce = 100;
  for (std::size_t done = 0; done < kReaders; done += kAtOnce) ReadFragments(kAtOnce, 16);
  std::uint64_t by_others = 0;
  for (NodeId node = 0; node < 40; ++node) {
    if (std::ranges::count(placement.nodes, node) == 0) by_others += SentBy(node);
  }
  EXPECT_GT(by_others, 16 * kReaders / 3);
  EXPECT_LE(SentByAll(), 16 * kReaders * 102 / 100);
}

TEST_F(HotRegion, IsReadRightWhenStandInsFail) {
  rig.Crash((holder + 1) % 10);
  rig.node((holder + 2) % 10).process->Pause();
  rig.world().network().Cut(Rig::HostOf((holder + 3) % 10), Rig::HostOf(holder));
  ReadFragments(700);
}

TEST_F(HotRegion, IsRebuiltIfTheHoldersCopyIsBad) {
  rig.Corrupt(holder, std::span(contents).first(64));
  ReadFragments(200);
}

}  // namespace
}  // namespace sluice::transfer
