// The numbers of attempts, where a ledger may lack some.
#include "core/streams/attempts.h"

#include <gtest/gtest.h>

#include "core/streams/news.h"

namespace sluice::test {
namespace {

core::Attempt RewindTo(core::Stream& stream, Step first, bool may_leap = true) {
  core::NoteRewind(stream, {.first = first, .token = Token{first + 1}, .may_leap = may_leap});
  return stream.epochs.attempt;
}

TEST(Attempts, LeapOnceAfterALossAndOnlyIfTheCallerMay) {
  core::Stream stream;
  EXPECT_EQ(RewindTo(stream, 1), 1);
  core::NoteUnknownGroups(stream);
  EXPECT_EQ(RewindTo(stream, 2, /*may_leap=*/false), 2);
  const core::Attempt leapt = RewindTo(stream, 3);
  EXPECT_GT(leapt, 10'000);
  EXPECT_EQ(RewindTo(stream, 4), leapt + 1);

  EXPECT_EQ(core::FirstDiscardedSince(stream, 1), 2);
  EXPECT_EQ(core::FirstDiscardedSince(stream, 2), 3);
  EXPECT_EQ(core::FirstDiscardedSince(stream, leapt - 1), 3);
  EXPECT_EQ(core::FirstDiscardedSince(stream, leapt), 4);
  // As for a repeat of that rewind.
  EXPECT_EQ(core::AttemptAfter(stream.epochs, 2, {.token = Token{4}}), leapt);
  EXPECT_EQ(core::AttemptAfter(stream.epochs, 2, {}), leapt);
}

TEST(Attempts, AreCommonUpToTheFirstRewindThatDiffers) {
  core::Stream one;
  RewindTo(one, 1);
  core::Stream other = one;
  RewindTo(one, 2);
  EXPECT_EQ(core::LastCommonAttempt(one.epochs, one.epochs), 2);
  EXPECT_EQ(core::LastCommonAttempt(one.epochs, other.epochs), 1);
  EXPECT_EQ(core::LastCommonAttempt(other.epochs, one.epochs), 1);
  core::NoteUnknownGroups(other);
  RewindTo(other, 2);
  EXPECT_EQ(core::LastCommonAttempt(one.epochs, other.epochs), 1);
  EXPECT_EQ(core::LastCommonAttempt(other.epochs, one.epochs), 1);
}

TEST(Attempts, AreComparedWhereBothRecordsRememberThem) {
  core::Stream one;
  for (Step step = 0; step < 300; ++step) RewindTo(one, step);
  const core::Stream earlier = one;
  RewindTo(one, 7);
  EXPECT_EQ(core::LastCommonAttempt(one.epochs, earlier.epochs), 300);
}

}  // namespace
}  // namespace sluice::test
