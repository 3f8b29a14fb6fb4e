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

// The disks have the salvage, or the empty entries before it, and not yet the reign after it.
TEST(Lineage, APowerCutAfterASalvageIsNoRestore) {
  State state;
  state.index = 5;
  ASSERT_TRUE(Apply(state, BeginReign{1}));
  const State backup = state;
  state.index = 9;
  ExtendReign(state);
  std::vector<State> disks;
  for (const LogIndex next : {kEraSpan, 2 * kEraSpan}) {
    ++state.index;
    disks.push_back(state);
    CutReignShort(state);
    state.index = next;
    disks.push_back(state);
  }
  ++state.index;
  ASSERT_TRUE(Apply(state, BeginReign{2}));
  for (State& disk : disks) {
    state.on_disk = disk.index;
    CutReignShort(disk);
    EXPECT_TRUE(HasPassed(disk, LandmarkOnDisk(state))) << disk.index;
    EXPECT_FALSE(HasPassed(backup, LandmarkOnDisk(state))) << disk.index;
  }
  state.on_disk = state.index;
  EXPECT_FALSE(HasPassed(disks.back(), LandmarkOnDisk(state)));
}

}  // namespace
}  // namespace sluice::core
