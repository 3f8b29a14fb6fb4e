#include "base/growable.h"

#include <gtest/gtest.h>

#include <map>

namespace sluice {
namespace growth {

struct Part {
  std::uint32_t rank = 0;
  bool operator==(const Part&) const = default;
};
struct Earlier {
  std::string name;
  std::vector<Part> parts;
  std::variant<std::uint8_t, Part> what;
  bool operator==(const Earlier&) const = default;
};

struct LaterPart {
  std::uint32_t rank = 0;
  std::optional<std::string> host{};
  bool operator==(const LaterPart&) const = default;
};
struct Later {
  std::string name;
  std::vector<LaterPart> parts;
  std::variant<std::uint8_t, LaterPart> what;
  std::int64_t added = -7;
  std::map<int, Bytes> notes{};
  bool operator==(const Later&) const = default;
};

// It has given up `parts`.
struct Latest {
  std::int64_t added = 0;
  std::string name;
};

}  // namespace growth

template <>
struct codec::Tags<growth::Latest> {
  static void Visit(auto& latest, const auto& field) {
    field(1, latest.name);
    field(4, latest.added);
  }
};

namespace growth {
namespace {

using codec::DecodeGrowable;
using codec::EncodeGrowable;

Later LaterOf(std::size_t bytes) {
  return {"sst", {{1, std::string(bytes, 'h')}, {2}}, LaterPart{3, ""}, 9, {{4, Bytes(bytes)}}};
}

TEST(Growable, KeepsFieldsOfEveryLength) {
  for (std::size_t bytes = 0; bytes < 20'000; bytes += bytes < 300 ? 1 : 997) {
    EXPECT_EQ(DecodeGrowable<Later>(EncodeGrowable(LaterOf(bytes))), LaterOf(bytes));
  }
}

TEST(Growable, SkipsUnknownFieldsAtEveryDepth) {
  EXPECT_EQ(DecodeGrowable<Earlier>(EncodeGrowable(LaterOf(200))),
            (Earlier{"sst", {{1}, {2}}, Part{3}}));
}

TEST(Growable, LeavesMissingFieldsTheirDefaults) {
  EXPECT_EQ(DecodeGrowable<Later>(EncodeGrowable(Earlier{"sst", {{1}}, Part{3}})),
            (Later{"sst", {{1}}, LaterPart{3}, -7}));
}

TEST(Growable, LetsTagsGiveUpAField) {
  const Latest latest = DecodeGrowable<Latest>(EncodeGrowable(LaterOf(5))).value();
  EXPECT_EQ(std::pair(latest.name, latest.added), std::pair(std::string("sst"), 9L));
  EXPECT_EQ(DecodeGrowable<Later>(EncodeGrowable(latest)), (Later{.name = "sst", .added = 9}));
}

TEST(Growable, RefusesWhatIsCutShort) {
  for (Bytes cut = EncodeGrowable(LaterOf(130)); !cut.empty();) {
    cut.pop_back();
    EXPECT_FALSE(DecodeGrowable<Later>(cut) || DecodeGrowable<Earlier>(cut)) << cut.size();
  }
}

TEST(Growable, RefusesFieldsThatAreOutOfOrderOrOfAnotherShape) {
  const auto part = [](std::vector<std::uint8_t> bytes) {
    return DecodeGrowable<LaterPart>(std::as_bytes(std::span(bytes)));
  };
  EXPECT_EQ(part({2, 5, 5, 1, 'h', 0}), (LaterPart{5, "h"}));
  EXPECT_FALSE(part({5, 1, 'h', 2, 5, 0}));
  EXPECT_FALSE(part({2, 5, 2, 6, 0}));
  EXPECT_FALSE(part({3, 0, 0}));
  EXPECT_FALSE(part({4, 0, 0}));
}

}  // namespace
}  // namespace growth
}  // namespace sluice
