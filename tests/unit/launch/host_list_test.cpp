#include "launch/host_list.h"

#include <gtest/gtest.h>

#include "support/results.h"

namespace sluice::test {
namespace {

using launch::ParseHostList;

TEST(HostList, IsTheSameHoweverItIsLaidOut) {
  const std::vector<Address> expected{{"a", 1}, {"b.example", 9}, {"::1", 9}};
  for (const char* text :
       {"a:1 b.example [::1]", "a:1,b.example:9;[::1]:9",
        "# staging\r\na:1  # first\r\n\r\n\tb.example\r\n[::1]", "\"a:1\"\r'b.example'\r[::1]\r"}) {
    EXPECT_EQ(Must(ParseHostList(text, 9)).addresses, expected) << text;
  }
}

TEST(HostList, DoesNotGuess) {
  EXPECT_TRUE(FailsWith(ParseHostList("a:1 b", 0), Code::kInvalidArgument, "'b' has no port"));
  EXPECT_TRUE(FailsWith(ParseHostList("a 7000", 9), Code::kInvalidArgument, "7000 is not a host"));
  for (const char* text : {"node[1-4]", "fd00::1", "a:0", "a:", ":1", "http://a:1"}) {
    EXPECT_TRUE(FailsWith(ParseHostList(text, 9), Code::kInvalidArgument)) << text;
  }
}

TEST(HostList, NamesRacksAfterHostsOrAboveThem) {
  const std::vector<std::string> expected{"x", "x", "y"};
  for (const char* text : {"a b rack=x\nc rack=y", "rack=x\na\nb # rack=z\r\nRACK=y\nc",
                           "rack=x a b rack=y c", "a rack=x, b rack=x, c rack=y"}) {
    EXPECT_EQ(Must(ParseHostList(text, 9)).racks, expected) << text;
  }
  EXPECT_TRUE(Must(ParseHostList("a b", 9)).racks.empty());
  for (const auto& [text, words] : {std::pair("a rack=x\nb", "'b' has no rack"),
                                    {"a:1 rack=x\na:2 rack=y", "two racks"},
                                    {"a rack=x rack=y\nb", "two racks"},
                                    {"rack=x a\nb rack=y c", "'c' has no rack"},
                                    {"a rack= x", "rack=NAME"},
                                    {"a rack = x", "rack=NAME"},
                                    {"a slots=4", "rack=NAME"}}) {
    EXPECT_TRUE(FailsWith(ParseHostList(text, 9), Code::kInvalidArgument, words)) << text;
  }
}

}  // namespace
}  // namespace sluice::test
