// How soon the leader reports a dead rank of a very large job, and how long it waits for a live
// one.
#include <gtest/gtest.h>

#include "scenarios/rig.h"

namespace sluice::node {
namespace {

constexpr std::uint64_t kClients = 131'072;
constexpr Duration kSpread = 26s;
constexpr SessionId kRank{kClients};

// The stream's one writer has a fill timeout of 2 s.
class LargeJob : public testing::Test {
 protected:
  void SetUp() override {
    Declaration declaration = test::StepOf(100);
    declaration.fill_timeout = 2s;
    ASSERT_FALSE(rig_.Apply("s", core::SetWriter{0, Token{1}, kRank}).error);
    ASSERT_FALSE(rig_.Apply("s", test::DeclareOf(0, declaration)).error);
    Run(1s);
  }

  // The other clients renew just often enough to be counted.
  void Run(Duration time, bool rank_renews = true) {
    for (; time > 0s; time -= kLook, passed_ += kLook) {
      rig_.clients.sessions.clear();
      for (std::uint64_t client = 1; client < kClients && passed_ % 8s == 0s; ++client) {
        rig_.clients.sessions.push_back(SessionId{client});
      }
      if (rank_renews) rig_.clients.sessions.push_back(kRank);
      rig_.Advance(kLook);
    }
  }
  Duration SilenceUntilLost() {
    const Duration from = passed_;
    while (rig_.StreamOf("s").writers.lost.empty() && passed_ < from + 1min) Run(kLook, false);
    return passed_ - from;
  }

  static constexpr Duration kLook = 50ms;
  test::Rig rig_{{.nodes = 12}};
  Duration passed_{};
};

TEST_F(LargeJob, HearsOfADeadRankWithinItsLease) { EXPECT_LT(SilenceUntilLost(), 2500ms); }

TEST_F(LargeJob, WaitsForARankOnlyAsLongAsOneSilentGatewayCanHoldIt) {
  rig_.silent = {3};
  const Duration silence = SilenceUntilLost();
  EXPECT_GT(silence, 2s + kMostGatewayPatience);
  EXPECT_LT(silence, 7s);
}

TEST_F(LargeJob, WaitsNoLongerBesideANodeThatIsLongDead) {
  rig_.silent = {3};
  Run(20s);
  ASSERT_TRUE(rig_.state().nodes[3].dead);
  EXPECT_LT(SilenceUntilLost(), 7s);
}

TEST_F(LargeJob, WaitsForEachNodeThatWasSilentMeanwhile) {
  rig_.silent = {3, 4};
  Run(3s, false);
  rig_.silent = {5};
  EXPECT_GT(3s + SilenceUntilLost(), 2s + 3 * kMostGatewayPatience);
}

TEST_F(LargeJob, WaitsForARanksTurnWithTheVotersIfTheOtherGatewaysMayBeFull) {
  rig_.silent = {3, 4, 5, 6, 7};
  const Duration silence = SilenceUntilLost();
  EXPECT_GT(silence, 2s + kSpread);
  EXPECT_LT(silence, 4s + kSpread);
}

}  // namespace
}  // namespace sluice::node
