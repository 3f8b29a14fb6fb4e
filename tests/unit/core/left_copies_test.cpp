// A node keeps the only copy on flash of a fragment that was rebuilt in another's memory.
#include <gtest/gtest.h>

#include "core/steps/moves.h"
#include "scenarios/rig.h"

namespace sluice::test {
namespace {

class LeftCopies : public testing::Test {
 protected:
  // The first fragment's node is declared dead, is repaired around, and returns.
  LeftCopies() {
    rig_.Apply("s", DeclareOf(0, StepOf(512 * kKiB)));
    rig_.Apply("s", rig_.Store("s", {0, 0, 0, 512 * kKiB}));
    Apply(core::StartSpill{});
    for (NodeId node = 0; node < kNodes; ++node) {
      Apply(core::Spilled{rig_.ReceiptOf(node), step().ShareOf(node).bytes});
    }
    first_ = Holder();
    RepairAroundHolder();
    rig_.Apply(rig_.Restart(first_));
    rig_.Apply(core::Recovered{rig_.ReceiptOf(first_)});
  }

  [[nodiscard]] const core::StagedStep& step() const { return *rig_.Find("s", 0); }
  [[nodiscard]] NodeId Holder() const { return step().contents.placements[0].nodes[0]; }
  void Apply(const core::StepCommand::Action& action) {
    rig_.Apply(core::StepCommand{step().generation, action});
  }
  void Adopt(NodeId node, bool on_flash) {
    Apply(core::Adopt{rig_.ReceiptOf(node), step().contents.placements[0].put, 0,
                      rig_.state().map_version, on_flash});
  }
  void RepairAroundHolder() {
    const NodeId dead = Holder();
    rig_.Apply(core::DeclareDead{rig_.ReceiptOf(dead)});
    for (NodeId node = 0; node < kNodes && Holder() == dead; ++node) {
      if (node != first_) Adopt(node, false);
    }
    EXPECT_NE(Holder(), dead);
  }

  static constexpr NodeId kNodes = 16;
  Rig rig_{{.nodes = kNodes, .flash_bytes = kGiB}};
  NodeId first_ = kNoNode;
};

TEST_F(LeftCopies, ItTakesItBackThoughTheFragmentHasMovedAgainSinceItReturned) {
  RepairAroundHolder();
  Adopt(first_, true);
  EXPECT_EQ(Holder(), first_);
}

TEST_F(LeftCopies, ItsDrainEndsOnlyOnceTheFragmentIsOnAnotherFlash) {
  ASSERT_FALSE(rig_.Apply(core::Drain{first_, rig_.state().map_version}).error);
  EXPECT_FALSE(core::Drained(rig_.state(), rig_.state().nodes[first_]));
  Apply(core::Spilled{rig_.ReceiptOf(Holder()), step().ShareOf(Holder()).bytes});
  EXPECT_TRUE(core::Drained(rig_.state(), rig_.state().nodes[first_]));
}

}  // namespace
}  // namespace sluice::test
