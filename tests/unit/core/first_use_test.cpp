// A stream that no disk knows to be in use would be lost at a reboot with no report.
#include <gtest/gtest.h>

#include "core/cluster/disk_copies.h"
#include "scenarios/rig.h"

namespace sluice::test {
namespace {

TEST(FirstUse, OfAStreamWithNoWriterIsAwaitedByItsPuts) {
  Rig rig({.nodes = 3});
  const Declaration declaration{
      .arrays = {{"a", DType::kUint8, {8}}}, .participants = 1, .consumers = {{"g", 1}}};
  const core::Outcome first = rig.Apply("s", DeclareOf(0, declaration));
  ASSERT_FALSE(first.error);
  EXPECT_EQ(core::EntryAwaited(rig.state(), "s", core::Awaits::kUse), first.index);
  ASSERT_FALSE(rig.Apply("s", DeclareOf(1, declaration)).error);
  EXPECT_EQ(core::EntryAwaited(rig.state(), "s", core::Awaits::kUse), first.index);
}

}  // namespace
}  // namespace sluice::test
