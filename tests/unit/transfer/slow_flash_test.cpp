// A wait for flash says nothing of the links, so it must not shut the window on rebuilds.
#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

// A put on flash, of which each stripe has lost its first fragment. The devices serve reads only
// between spills.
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
    transfers.push_back(rig.path().Recover(kGeneration, placement, first, [&](const auto& body) {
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

}  // namespace
}  // namespace sluice::transfer
