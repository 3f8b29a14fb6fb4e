#include "consensus/voters.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace sluice::consensus {
namespace {

using testing::UnorderedElementsAre;

std::vector<Candidate> InDomains(const std::vector<NodeId>& domains) {
  std::vector<Candidate> nodes;
  for (const NodeId domain : domains) {
    const auto node = static_cast<NodeId>(nodes.size());
    nodes.push_back({{node, node + 1U}, domain, true, true});
  }
  return nodes;
}

std::vector<NodeId> Chosen(const std::vector<Candidate>& nodes) {
  std::vector<NodeId> chosen;
  for (const Seat& seat : ChooseVoters(nodes)) chosen.push_back(seat.node);
  return chosen;
}

TEST(ChooseVoters, TakesFiveOrElseOneForEachDomain) {
  EXPECT_THAT(Chosen(InDomains({0, 1, 2, 2})), UnorderedElementsAre(0, 1, 2));
  EXPECT_THAT(Chosen(InDomains({0, 1, 2, 3})), UnorderedElementsAre(0, 1, 2, 3));
  EXPECT_THAT(Chosen(InDomains({0, 1, 2, 3, 4, 5})), UnorderedElementsAre(0, 1, 2, 3, 4));
}

TEST(ChooseVoters, GivesNoDomainMoreThanCanBeLost) {
  EXPECT_THAT(Chosen(InDomains({0, 0, 0, 1, 1, 1, 2})), UnorderedElementsAre(0, 1, 3, 4, 6));
  EXPECT_THAT(Chosen(InDomains({0, 0, 0, 0, 1, 2})), UnorderedElementsAre(0, 4, 5));
}

TEST(ChooseVoters, SpreadsEvenlyOverTooFewDomains) {
  EXPECT_THAT(Chosen(InDomains({0, 0, 0, 0, 1, 1})), UnorderedElementsAre(0, 1, 2, 4, 5));
}

TEST(ChooseVoters, SkipsTheUnfitTheSilentAndTheUnheard) {
  std::vector<Candidate> nodes = InDomains({0, 1, 2, 3, 4, 5});
  nodes[0].fit = false;
  nodes[1].responsive = false;
  nodes[2].seat.id = 0;
  EXPECT_THAT(Chosen(nodes), UnorderedElementsAre(3, 4, 5));
}

}  // namespace
}  // namespace sluice::consensus
