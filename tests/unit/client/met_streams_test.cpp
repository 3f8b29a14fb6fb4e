#include "client/gateway/met_streams.h"

#include <gtest/gtest.h>

namespace sluice::client {
namespace {

constexpr Era kFirst = 7 * kAttemptsPerEra;
constexpr Era kSecond = 3 * kAttemptsPerEra;  // A new founding may draw a lower one.

TEST(MetStreams, NeverTakesAnOldStreamForANewOne) {
  constexpr int kStreams = 50'000;
  MetStreams met;
  for (int each = 0; each < kStreams; ++each) met.Note(std::to_string(each), kFirst + 1);
  EXPECT_EQ(met.LastEpochOf(std::to_string(kStreams - 1)), kFirst + 1);
  for (int each = 0; each < kStreams; ++each) {
    ASSERT_EQ(core::EraOf(met.LastEpochOf(std::to_string(each))), kFirst);
    ASSERT_EQ(met.LastEpochOf(std::to_string(kStreams + each)), 0);
  }
}

TEST(MetStreams, GivesTheEraInWhichAStreamWasMetLast) {
  MetStreams met;
  const auto crowd_out = [&](Era era) {
    for (std::size_t each = 0; each < MetStreams::kKeptExactly; ++each) {
      met.Note(std::to_string(era + each), era);
    }
  };
  met.Note("once", kFirst);
  met.Note("twice", kFirst);
  crowd_out(kFirst);
  met.Note("twice", kSecond);
  crowd_out(kSecond);
  EXPECT_EQ(met.LastEpochOf("once"), kFirst);
  EXPECT_EQ(met.LastEpochOf("twice"), kSecond);
}

}  // namespace
}  // namespace sluice::client
