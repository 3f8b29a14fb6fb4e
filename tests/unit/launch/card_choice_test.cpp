#include "launch/card_choice.h"

#include <gtest/gtest.h>

#include "support/results.h"

namespace sluice::test {
namespace {

using launch::GivenCards;
using CardList = std::vector<Card>;

std::vector<io::OwnCard> CardsOfAHost() {
  return {{"lo", "127.0.0.1", 8},
          {"eth0", "10.1.0.7", 16, 1000},
          {"usb0", "169.254.0.2", 24, 100},
          {"hsn0", "10.2.0.7", 16, 200'000, /*running=*/false},
          {"hsn1", "10.2.1.7", 16, 200'000},
          {"tun0", "10.8.0.7", 24},
          {"eth0", "fd00::7", 64, 1000}};
}

TEST(Interface, IsChosenByNameSubnetOrAddress) {
  const std::vector<io::OwnCard> own = io::FindOwnCards();
  EXPECT_EQ(Must(GivenCards("lo", own)), CardList{{"127.0.0.1"}});
  EXPECT_EQ(Must(GivenCards("127.9.0.0/8", own)), CardList{{"127.0.0.1"}});
  EXPECT_EQ(Must(GivenCards("127.1.2.3", own)), CardList{{"127.1.2.3"}});
  EXPECT_EQ(Must(GivenCards("fd00::/8", CardsOfAHost())), CardList{{"fd00::7"}});
}

TEST(Interface, ListsTheChoicesAfterAWrongOne) {
  for (const char* wrong : {"no-such0", "127.9.0.0/16", "127.0.0.0/99", "lo,no-such0", ","}) {
    EXPECT_TRUE(
        FailsWith(GivenCards(wrong, io::FindOwnCards()), Code::kInvalidArgument, "lo (127.0.0.1)"));
  }
}

TEST(Interface, MayBeSeveralOfWhichThoseThatRunComeFirst) {
  const CardList expected{{"10.2.1.7"}, {"10.1.0.7"}, {"10.2.0.7"}};
  for (const char* list : {"hsn0,hsn1,eth0", "10.2.0.0/16, eth0,", "hsn1 eth0 hsn1 hsn0"}) {
    EXPECT_EQ(Must(GivenCards(list, CardsOfAHost())), expected) << list;
  }
  EXPECT_TRUE(FailsWith(GivenCards("::1,::2,::3,::4,::5,::6,::7,::8,::9", {}),
                        Code::kInvalidArgument, "at most 8"));
}

TEST(Interface, IsByDefaultEveryCardThatIsNoSlowerThanTheListedOne) {
  const CardList found = launch::FoundCards(CardsOfAHost());
  EXPECT_EQ(launch::NoSlowerThan("10.1.0.7", found),
            (CardList{{"10.2.1.7", 200'000}, {"10.1.0.7", 1000}}));
  EXPECT_EQ(launch::NoSlowerThan("10.8.0.7", found), CardList{});
}

}  // namespace
}  // namespace sluice::test
