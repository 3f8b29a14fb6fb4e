// Each script in scripts/ is one test.
#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "scenarios/player.h"

namespace sluice::test {
namespace {

std::vector<std::string> Scripts() {
  std::vector<std::string> names;
  for (const auto& file : std::filesystem::directory_iterator(SLUICE_SCENARIOS)) {
    if (file.path().extension() == ".txt") names.push_back(file.path().stem());
  }
  std::ranges::sort(names);
  return names;
}

using Scenario = testing::TestWithParam<std::string>;

TEST_P(Scenario, Plays) {
  const std::string path = fmt::format("{}/{}.txt", SLUICE_SCENARIOS, GetParam());
  std::ifstream script(path);
  Player player;
  int number = 0;
  for (std::string text; std::getline(script, text);) {
    const testing::ScopedTrace trace(path.c_str(), ++number, text);
    Line line(text);
    if (line.verb.empty()) continue;
    std::string answer;
    ASSERT_NO_THROW(answer = player.Play(line));
    ASSERT_TRUE(line.Accepts(answer)) << "the answer was " << answer;
  }
  EXPECT_GT(number, 0);
}

INSTANTIATE_TEST_SUITE_P(Ledger, Scenario, testing::ValuesIn(Scripts()),
                         [](const auto& script) { return script.param; });

}  // namespace
}  // namespace sluice::test
