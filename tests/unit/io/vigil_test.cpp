#include "io/vigil.h"

#include <gtest/gtest.h>

namespace sluice::io {
namespace {

class VigilTest : public testing::Test, public Neighbours {
 protected:
  using State = Sighting::State;
  static constexpr Duration kPeriod = 16ms;

  VigilTest() { vigil_.Heard(now_); }

  Duration LookAfter(Duration delay, State state, Duration cpu_spent = {}) {
    sighting_ = {state, sighting_.cpu_time + cpu_spent};
    return vigil_.Look(*this, 1, now_ += delay);
  }

  ByteSpan memory() override { return {}; }
  [[nodiscard]] Bell own_bell() const override { return 0; }
  void Ring(Bell /*bell*/) override {}
  [[nodiscard]] Thread own_thread() const override { return 2; }
  Sighting Sight(Thread /*thread*/) override { return sighting_; }

  Instant now_ = Instant() + 1h;
  Sighting sighting_{.cpu_time = 1min};
  Vigil vigil_{kPeriod};
};

TEST_F(VigilTest, TheWatchersOwnWaitIsNoSilence) {
  EXPECT_EQ(LookAfter(5s, State::kBlocked), kPeriod);
  EXPECT_EQ(LookAfter(5s, State::kUnknown), 2 * kPeriod);
  vigil_.Heard(now_);
  EXPECT_EQ(LookAfter(1ms, State::kBlocked), 1ms);
}

TEST_F(VigilTest, AWaitForACoreHardlyCountsButWorkElsewhereDoes) {
  EXPECT_EQ(LookAfter(kPeriod, State::kRunnable), 1ms);
  EXPECT_EQ(LookAfter(5s, State::kRunnable), 2ms);
  EXPECT_EQ(LookAfter(kPeriod, State::kRunnable, 10ms), 12ms);
}

TEST_F(VigilTest, AThreadThatHasHaltedIsGivenUpOnceItIsLate) {
  EXPECT_EQ(LookAfter(kPeriod / 2, State::kHalted), kPeriod / 2);
  EXPECT_EQ(LookAfter(kPeriod / 2, State::kHalted), Duration::max());
}

}  // namespace
}  // namespace sluice::io
