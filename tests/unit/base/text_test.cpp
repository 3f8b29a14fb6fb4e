#include "base/text.h"

#include <gtest/gtest.h>

#include "support/results.h"

namespace sluice::test {
namespace {

TEST(Text, ReadsSizesAsPeopleTypeThem) {
  for (const char* text : {"4294967296", "4G", "4g", "4 GiB", " 4Gi\r\n", "4096M", "4.0 gib"}) {
    EXPECT_EQ(Must(ParseSize(text)), 4 * kGiB) << text;
  }
  EXPECT_EQ(Must(ParseSize("1.5gb")), 1'500'000'000U);
  EXPECT_EQ(Must(ParseSize("2 kB")), 2000U);
  EXPECT_EQ(Must(ParseSize("010")), 10U);
  EXPECT_EQ(Must(ParseSize("0")), 0U);
}

TEST(Text, KeepsEveryDigitOfALargeSize) {
  EXPECT_EQ(Must(ParseSize("9223372036854775807")), std::uint64_t{INT64_MAX});
  EXPECT_EQ(Must(ParseSize("9007199254740993")), (std::uint64_t{1} << 53U) + 1);
}

TEST(Text, RefusesWhatIsNoSize) {
  for (const char* text : {"", "G", "-1", "1,5G", "1,000", "1.2.3", "4 GiBs", "nan", "1e3", "0x10",
                           "0.1", "1.500", "9223372036854775808", "99999999999T"}) {
    EXPECT_TRUE(FailsWith(ParseSize(text), Code::kInvalidArgument, Quoted(text))) << text;
  }
}

TEST(Text, ReadsRates) {
  EXPECT_EQ(Must(ParseRate("200MiB/s")), 200 * kMiB);
  EXPECT_EQ(Must(ParseRate("200 MB / s")), 200'000'000U);
  EXPECT_EQ(Must(ParseRate("1G")), kGiB);
  EXPECT_FALSE(ParseRate("200MiB/h"));
}

TEST(Text, ReadsDurations) {
  EXPECT_EQ(Must(ParseDuration("30")), 30s);
  EXPECT_EQ(Must(ParseDuration("500 ms")), 500ms);
  EXPECT_EQ(Must(ParseDuration("0.25s")), 250ms);
  EXPECT_EQ(Must(ParseDuration("2m")), 2min);
  EXPECT_EQ(Must(ParseDuration("1H")), 1h);
  for (const char* text : {"", "soon", "-5s", "1:30", "5 weeks", "999999999h"}) {
    EXPECT_FALSE(ParseDuration(text)) << text;
  }
}

TEST(Text, FormatsSizes) {
  EXPECT_EQ(FormatSize(0), "0 B");
  EXPECT_EQ(FormatSize(1023), "1023 B");
  EXPECT_EQ(FormatSize(kMiB - 1), "1 MiB");
  EXPECT_EQ(FormatSize(3 * kGiB / 2), "1.5 GiB");
  EXPECT_EQ(FormatSize(UINT64_MAX), "16 EiB");
}

TEST(Text, EscapesOnlyWhatCouldMisleadATerminal) {
  EXPECT_EQ(Quoted("océan {} 海"), "'océan {} 海'");
  EXPECT_EQ(Escaped("a\nb\x1b[2J"), R"(a\x0ab\x1b[2J)");
  EXPECT_EQ(Escaped("\xff\xc3"), R"(\xff\xc3)");
  EXPECT_EQ(Escaped("\xc2\x9b"), R"(\xc2\x9b)");
  EXPECT_EQ(Escaped(Escaped("a\nb")), Escaped("a\nb"));
}

}  // namespace
}  // namespace sluice::test
