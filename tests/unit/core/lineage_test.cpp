#include "core/recovery/lineage.h"

#include <gtest/gtest.h>

namespace sluice::core {
namespace {

// Power fails when the disks have a new leader's empty entry, and not yet its reign. A node's notes
// may be ahead of every copy.
TEST(Lineage, APowerCutAfterAnElectionIsNoRestore) {
  State state;
  state.index = 5;
  ASSERT_TRUE(Apply(state, BeginReign{1}));
  const State backup = state;
  state.index = 9;
  ExtendReign(state);
  ++state.index;
  State salvaged = state;
  CutReignShort(salvaged);
  ++state.index;
  ASSERT_TRUE(Apply(state, BeginReign{2}));
  state.on_disk = salvaged.index;
  EXPECT_TRUE(HasPassed(salvaged, LandmarkOnDisk(state)));
  EXPECT_TRUE(HasPassed(state, LandmarkOnDisk(state)));
  EXPECT_FALSE(HasPassed(backup, LandmarkOnDisk(state)));
  state.on_disk = state.index;
  EXPECT_FALSE(HasPassed(salvaged, LandmarkOnDisk(state)));
}

}  // namespace
}  // namespace sluice::core
