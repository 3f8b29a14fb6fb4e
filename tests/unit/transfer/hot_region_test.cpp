// Many readers of one fragment.
#include <algorithm>

#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

constexpr std::size_t kFragmentBytes = 256 * kKiB;
constexpr std::size_t kReadersPerHost = 50;

class HotRegion : public testing::Test {
 protected:
  // All at once. Returns how long that took.
  Duration ReadFirstFragment(std::size_t readers) {
    std::deque<Rig::Client> clients;
    std::deque<Bytes> copies;
    std::vector<std::unique_ptr<Transfer>> gets;
    std::size_t right = 0;
    for (std::size_t reader = 0; reader < readers; ++reader) {
      clients.push_back(rig.NewClient(fmt::format("reader{}", reader / kReadersPerHost)));
      Bytes& copy = copies.emplace_back(kFragmentBytes);
      const geometry::Strided run{.run_bytes = kFragmentBytes};
      gets.push_back(clients.back().path->Get(
          {kGeneration, {placement}, {{0, run, copy.data(), run}}}, [&](const Status& status) {
            EXPECT_TRUE(status) << status.error().message;
            right += std::ranges::equal(copy, std::span(contents).first(kFragmentBytes)) ? 1 : 0;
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

  Rig rig{{.nodes = 10, .policy = {}, .link = {.bytes_per_s = kGiB}, .stand_ins = true}};
  const Bytes contents = rig.RandomBytes(8 * kFragmentBytes);
  const Placement placement = rig.MustPut(contents);
  const NodeId holder = placement.nodes.front();
};

TEST_F(HotRegion, IsServedByAllTheNodes) {
  constexpr std::size_t kReaders = 600;
  const Duration took = ReadFirstFragment(kReaders);
  std::uint64_t total = 0;
  for (NodeId node = 0; node < 10; ++node) {
    EXPECT_LT(SentBy(node), kReaders / 4) << "node " << node;
    total += SentBy(node);
  }
  EXPECT_LE(total, kReaders + kReaders / 50);
  EXPECT_LT(took, Duration(1s) * kReaders * kFragmentBytes / kGiB / 2);
}

TEST_F(HotRegion, AFewReadersStayWithTheHolder) {
  ReadFirstFragment(20);
  EXPECT_EQ(SentBy(holder), 20);
}

TEST_F(HotRegion, IsReadRightWhenStandInsFail) {
  rig.Crash((holder + 1) % 10);
  rig.node((holder + 2) % 10).process->Pause();
  rig.world().network().Cut(Rig::HostOf((holder + 3) % 10), Rig::HostOf(holder));
  ReadFirstFragment(200);
}

TEST_F(HotRegion, IsRebuiltIfTheHoldersCopyIsBad) {
  rig.Corrupt(holder, std::span(contents).first(64));
  ReadFirstFragment(200);
}

}  // namespace
}  // namespace sluice::transfer
