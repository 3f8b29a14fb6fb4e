#include "io/ways.h"

#include <gmock/gmock.h>

#include "io/own_cards.h"

namespace sluice::io {
namespace {

using testing::ElementsAre;

// "from>to", with the rank of a found card, and a question mark unless it is presumed.
std::vector<std::string> WaysInWords(const std::vector<OwnCard>& own, const std::string& listed,
                                     const std::vector<Card>& cards) {
  std::vector<std::string> words;
  for (const Way& way : WaysBetween(own, {listed, 1}, cards)) {
    const std::string rank = way.rank == UINT32_MAX ? "" : fmt::format(" {}", way.rank);
    words.push_back(fmt::format("{}>{}{}{}", way.from, way.to.host, rank, way.presumed ? "" : "?"));
  }
  return words;
}

TEST(Ways, RankAsTheSlowerOfTheirCards) {
  EXPECT_THAT(WaysInWords({{"eth0", "10.1.0.9", 16, 1000}, {"ib0", "10.2.0.9", 16, 56'000}},
                          "alpha", {{"10.2.0.1", 100'000}, {"10.1.0.1", 1000}}),
              ElementsAre(">alpha 0", ">10.2.0.1 56000", ">10.1.0.1 1000"));
}

TEST(Ways, LeadToAFoundCardOnlyWithinItsSubnet) {
  EXPECT_THAT(WaysInWords({{"eth0", "192.168.0.9", 24}}, "alpha",
                          {{"10.2.0.1", 100'000}, {"10.1.0.1", 1000}}),
              ElementsAre(">alpha 0"));
}

TEST(Ways, LeadToAGivenCardThroughARouterOnceItAnswers) {
  const std::vector<Card> given{{"10.1.0.1"}, {"10.2.0.1"}};
  EXPECT_THAT(WaysInWords({}, "10.1.0.1", given), ElementsAre(">10.1.0.1", ">10.2.0.1?"));
  EXPECT_THAT(WaysInWords({{"eth1", "10.2.0.9", 16}}, "10.1.0.1", given),
              ElementsAre(">10.2.0.1", ">10.1.0.1?"));
}

TEST(Ways, PairTheCardsOfOneSubnet) {
  const std::vector<OwnCard> own{{"hsn0", "10.1.0.9", 16}, {"hsn1", "10.1.1.9", 16}};
  EXPECT_THAT(WaysInWords(own, "10.1.0.1", {{"10.1.0.1"}, {"10.1.1.1"}}),
              ElementsAre("10.1.0.9>10.1.0.1", "10.1.1.9>10.1.1.1", "10.1.1.9>10.1.0.1 0?",
                          "10.1.0.9>10.1.1.1 0?"));
  EXPECT_THAT(WaysInWords(own, "10.1.0.1", {{"10.1.0.1"}}),
              ElementsAre("10.1.0.9>10.1.0.1", "10.1.1.9>10.1.0.1"));
}

TEST(Ways, PresumeOnlyOneToANodeOnThisHostOrWithOneCard) {
  const std::vector<OwnCard> own{{"eth0", "10.1.0.9", 16}, {"eth1", "10.2.0.9", 16}};
  EXPECT_THAT(WaysInWords(own, "10.1.0.9", {{"10.1.0.9"}, {"10.2.0.9"}}),
              ElementsAre(">10.1.0.9 0", ">10.2.0.9 0?"));
  EXPECT_THAT(WaysInWords(own, "alpha", {{"10.1.0.1", 1000}}), ElementsAre(">alpha 0"));
}

}  // namespace
}  // namespace sluice::io
