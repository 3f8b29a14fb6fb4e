#include "store/precedence.h"

#include <gtest/gtest.h>

namespace sluice::store {
namespace {

class PrecedenceTest : public testing::Test {
 protected:
  std::optional<Duration> PutFor(Duration time, std::uint64_t bytes = 256 * kKiB) {
    for (const Instant end = now_ + time; now_ < end;) precedence_.NoteFragment(bytes, now_ += 2ms);
    return precedence_.Owed(now_);
  }

  Precedence precedence_;
  Instant now_{1h};
};

TEST_F(PrecedenceTest, AModelThatPausesForHalfAsLongAsItPutsOwesNothingForLong) {
  EXPECT_FALSE(precedence_.Owed(now_));
  for (int step = 0; step < 20; ++step) {
    EXPECT_LE(PutFor(2s).value(), 2s);
    EXPECT_FALSE(precedence_.Owed(now_ += 1100ms));
  }
}

TEST_F(PrecedenceTest, ShortPausesDoNotKeepOthersWaitingForEver) {
  for (int step = 0; step < 50; ++step) {
    PutFor(200ms);
    now_ += 50ms;
  }
  EXPECT_GT(PutFor(2ms).value(), Precedence::kMostPatience);
  PutFor(10min);
  now_ += Precedence::kMostPatience + 1s;
  EXPECT_EQ(PutFor(2ms), 0s);
}

TEST_F(PrecedenceTest, SmallPutsAreNoBurst) { EXPECT_FALSE(PutFor(1s, 4 * kKiB)); }

}  // namespace
}  // namespace sluice::store
