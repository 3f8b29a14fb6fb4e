// Rebuilds whose reads have to wait for flash.
#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

// A put on flash, of which each stripe has lost its first fragment. The devices serve reads only
// between spills. That wait says nothing of the links, so it must not shut the window.
class RebuildsFromBusyFlash : public testing::Test {
 protected:
  static constexpr std::uint32_t kStripes = 64;
  static constexpr std::uint32_t kWidth = 5;
  static constexpr std::uint32_t kFragmentBytes = 128 * kKiB;

  RebuildsFromBusyFlash() {
    rig.SpillAll();
    for (std::uint32_t first = 0; first < kStripes * kWidth; first += kWidth) {
      rig.node(placement.nodes[first]).store->Drop({kGeneration, placement.put, first});
    }
    Spill();
  }

  void Spill() {
    ++spills;
    for (NodeId id = 0; id < rig.map().nodes.size(); ++id) {
      sim::FakeLoop& device = *rig.node(id).flash_loop;
      device.Pause();
      rig.world().After(100ms, [&device] { device.Resume(); });
    }
    rig.world().After(100ms + 100us, [this] { Spill(); });
  }

  Rig rig{{.policy = {kWidth - 1, 1, kFragmentBytes, kFragmentBytes}, .arena_bytes = 16 * kMiB}};
  const Bytes contents = rig.RandomBytes(std::size_t{kStripes} * (kWidth - 1) * kFragmentBytes);
  const Placement placement = rig.MustPut(contents);
  std::uint32_t spills = 0;
};

TEST_F(RebuildsFromBusyFlash, ManyOfARepairShareEachWait) {
  std::vector<std::unique_ptr<Transfer>> transfers;
  std::uint32_t recovered = 0;
  for (std::uint32_t first = 0; first < kStripes * kWidth; first += kWidth) {
    transfers.push_back(rig.path().Recover({StripedFragment::Of(kGeneration, placement, first)},
                                           [&](const auto& body) {
                                             EXPECT_TRUE(body);
                                             ++recovered;
                                           }));
  }
  ASSERT_TRUE(rig.world().RunUntil([&] { return recovered == kStripes; }, 120s));
  EXPECT_LT(spills, kStripes / 3);
}

TEST_F(RebuildsFromBusyFlash, ManyOfAGetShareEachWait) {
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
  EXPECT_LT(spills, kStripes / 3);
}

TEST(SlowFlash, ServesRepairBeforeAReaderThatIsFurtherBehind) {
  constexpr std::uint32_t kFragmentBytes = 32 * kKiB;
  Rig rig({.nodes = 3,
           .policy = {2, 1, kFragmentBytes, kFragmentBytes},
           .flash_bytes_per_s = std::uint64_t{10} * kFragmentBytes});
  Bytes got = rig.RandomBytes(std::size_t{14} * kFragmentBytes);
  const Placement placement = rig.MustPut(got);
  rig.SpillAll();
  const auto last = static_cast<std::uint32_t>(placement.nodes.size() - 1);
  rig.node(placement.nodes[last]).store->Drop({kGeneration, placement.put, last});

  const auto get = rig.path().Get(GetOf(placement, got), [](const Status& /*status*/) {});
  rig.world().RunFor(10ms);
  ASSERT_TRUE(rig.Recover(placement, last));
  EXPECT_LT(rig.BytesSentByNodes(), got.size() * 2 / 3);
}

}  // namespace
}  // namespace sluice::transfer
