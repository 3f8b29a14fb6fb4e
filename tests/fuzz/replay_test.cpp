// Runs each target over its corpus, with no fuzzer.
#include <gtest/gtest.h>

#include "fuzz/target.h"

namespace sluice::fuzz {

void PrintTo(const FuzzTarget& target, std::ostream* out) { *out << target.name; }

namespace {

using Replay = testing::TestWithParam<FuzzTarget>;

TEST_P(Replay, AcceptsWhatIsSoundAndRefusesTheRest) {
  const auto [sound, refused] = GetParam().corpus();
  ASSERT_FALSE(sound.empty());
  for (std::size_t index = 0; index < sound.size(); ++index) {
    EXPECT_TRUE(GetParam().accepts(sound[index])) << "sound input " << index;
  }
  for (std::size_t index = 0; index < refused.size(); ++index) {
    EXPECT_FALSE(GetParam().accepts(refused[index])) << "refused input " << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Fuzz, Replay, testing::ValuesIn(AllTargets()));

}  // namespace
}  // namespace sluice::fuzz
