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
    EXPECT_EQ(Must(ParseHostList(text, 9)), expected) << text;
  }
}

TEST(HostList, DoesNotGuess) {
  EXPECT_TRUE(FailsWith(ParseHostList("a:1 b", 0), Code::kInvalidArgument, "'b' has no port"));
  EXPECT_TRUE(FailsWith(ParseHostList("a 7000", 9), Code::kInvalidArgument, "7000 is not a host"));
  for (const char* text : {"node[1-4]", "fd00::1", "a:0", "a:", ":1", "http://a:1"}) {
    EXPECT_TRUE(FailsWith(ParseHostList(text, 9), Code::kInvalidArgument)) << text;
  }
}

}  // namespace
}  // namespace sluice::test
