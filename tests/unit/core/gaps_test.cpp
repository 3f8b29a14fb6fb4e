// When consumers are told of the steps that an import could not bring.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "unit/core/followed.h"

namespace sluice::test {
namespace {

// A consumer that takes all news at once, and a model that puts the lacking steps in any order.
TEST(Gaps, AreToldAgainExactlyWhenTheStreamPassesOneBehindARefilledOne) {
  constexpr Step kLast = 8;
  for (unsigned seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 draw(seed);
    Rig rig;
    Followed ocean{rig};
    ocean.declaration.consumers = {{"g"}};
    const auto news = [&]() -> std::optional<Step> {
      const Status heard = core::CheckNoGap(ocean.name, ocean.stream(), {"g"});
      if (heard) return std::nullopt;
      ocean.Must(core::Confirm{.consumer = {"g"},
                               .lost_from = heard.error().step,
                               .gaps_told = ocean.stream().news.gaps_told});
      return heard.error().step;
    };
    std::set<Step> lacking{1, 2, 3, 4, 5, 6, 7};
    ASSERT_TRUE(ocean.Puts(0, 1));
    for (const Step step : lacking) ocean.Must(core::Import{core::MissStep{step}});
    ASSERT_TRUE(ocean.Puts(kLast, kLast + 1));
    ASSERT_EQ(news(), 1);

    std::vector<Step> order(lacking.begin(), lacking.end());
    std::ranges::shuffle(order, draw);
    order.resize(1 + draw() % order.size());
    order.push_back(kLast + 1);
    for (Step before = kLast; const Step step : order) {
      ASSERT_TRUE(ocean.Puts(step, step + 1));
      lacking.erase(step);
      const auto passed = lacking.upper_bound(std::exchange(before, step));
      ASSERT_EQ(news(),
                passed != lacking.end() && *passed < step ? std::optional(*passed) : std::nullopt);
    }
  }
}

}  // namespace
}  // namespace sluice::test
