// What the ledger keeps for archives.
#include <gtest/gtest.h>

#include "scenarios/rig.h"

namespace sluice::test {
namespace {

TEST(GroupClaim, PassesOnlyToWhoHasSeenTheLastBeat) {
  Rig rig;
  const auto claims = [&](std::uint64_t process, std::uint64_t beat, std::uint64_t seen) {
    return !rig.Apply("sst", core::ClaimGroup{"archive", {.process = process, .beat = beat}, seen})
                .error;
  };
  EXPECT_TRUE(claims(1, 1, 0));
  EXPECT_FALSE(claims(2, 1, 0));
  EXPECT_TRUE(claims(1, 3, 0));
  EXPECT_TRUE(claims(1, 2, 0));  // It comes late, and changes nothing.
  EXPECT_FALSE(claims(2, 3, 2));
  EXPECT_TRUE(claims(2, 4, 3));
  EXPECT_FALSE(claims(1, 9, 0));
  EXPECT_EQ(rig.state().streams.at("sst").claims.at("archive").process, 2);
}

TEST(WrittenFrom, IsTheLowestStepThatStandsOfThePresentRun) {
  Rig rig;
  const auto apply = [&](core::Epoch attempt, const core::StreamCommand::Action& action) {
    EXPECT_FALSE(rig.Apply(core::StreamCommand{"sst", rig.state().era + attempt, action}).error);
    return rig.state().streams.at("sst").beginning.written_from;
  };
  EXPECT_EQ(apply(0, DeclareOf(5, StepOf(100, 1, 1))), 5);
  EXPECT_EQ(apply(0, DeclareOf(3, StepOf(100, 1, 1))), 3);
  EXPECT_EQ(apply(0, core::Rewind{.first = 4, .token = Token{1}}), 3);
  EXPECT_EQ(apply(1, core::Rewind{.first = 3, .token = Token{2}}), std::nullopt);
  EXPECT_EQ(apply(2, DeclareOf(6, StepOf(100, 1, 1))), 6);
  EXPECT_EQ(apply(2, core::Rewind{.first = 7, .token = Token{3}, .spares_steps = true}),
            std::nullopt);
  EXPECT_EQ(rig.state().streams.at("sst").epochs.rewinds.back().kind, core::RewindKind::kImplied);
}

}  // namespace
}  // namespace sluice::test
