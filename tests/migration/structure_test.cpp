#include "migration/structure.h"

#include <gtest/gtest.h>

#include <fstream>

#include <boost/algorithm/hex.hpp>

#include "ledger6/protocol/declaration.h"
#include "migration/convert.h"
#include "protocol/declaration.h"

namespace sluice::test {
namespace {

using migration::OldValue;
namespace old = migration::old;

struct Before {
  std::uint32_t count = 0;
  old::Unsaved<int> cached;
  std::map<std::string, std::optional<std::vector<bool>>> marks;
};
struct Grown {
  std::uint64_t count = 0;
  std::map<std::string, std::optional<std::vector<bool>>> marks;
  int added = 7;
};
struct Shrunk {
  std::uint32_t count = 0;
};

TEST(Structure, CopiesFieldsInOrderAndLeavesNewOnesTheirDefaults) {
  const Before before{3, {9}, {{"a", std::vector{true, false}}, {"b", std::nullopt}}};
  const auto grown = OldValue(before).As<Grown>();
  EXPECT_EQ(grown.count, 3);
  EXPECT_EQ(grown.marks, before.marks);
  EXPECT_EQ(grown.added, 7);
}

TEST(Structure, NeverDropsOrCutsAFieldOfAPlainStruct) {
  EXPECT_DEATH(std::ignore = OldValue(Before{}).As<Shrunk>(), "Before does not fit .*Shrunk");
  EXPECT_DEATH(std::ignore = OldValue(300).As<std::uint8_t>(), "does not fit");
  EXPECT_DEATH(std::ignore = OldValue(std::string("3")).As<int>(), "does not fit");
}

// Release 0.6.0 wrote these, which between them set every field of its state.
TEST(Structure, EveryFieldOfTheSealedStateFitsTheOneInItsPlace) {
  std::ifstream file(SLUICE_STORED "/ledger-state-6.hex");
  std::size_t examples = 0;
  for (std::string hex; file >> hex; ++examples) {
    const std::string raw = boost::algorithm::unhex(hex);
    const auto was = old::Decode<old::core::State>(std::as_bytes(std::span(raw))).value();
    const auto state = OldValue(was).As<core::State>();
    EXPECT_EQ(state.index, was.index);
    EXPECT_EQ(state.streams.size(), was.streams.size());
  }
  EXPECT_GT(examples, 0);
}

TEST(DeclarationDigest, IsTheOneThatStoredStepsHave) {
  const old::Declaration was{.arrays = {{"sst",
                                         old::DType::kFloat32,
                                         {4, 300},
                                         old::FillValue(1.5F),
                                         {"y", "x"},
                                         "K",
                                         {old::Attribute::Of("scale", 2.0)}},
                                        {.name = "time", .shape = {1}, .shared = true}},
                             .participants = 200,
                             .consumers = {{"analysis", 3}, {"plots"}},
                             .expected_bytes = 4000,
                             .queue_limit = 2,
                             .attributes = {old::Attribute::Of("title", "ocean")},
                             .keep_newest = true};
  for (const old::Declaration& declaration : {was, old::Declaration{}}) {
    EXPECT_EQ(core::DigestOfDeclaration(OldValue(declaration).As<Declaration>()),
              OldValue(old::core::DigestOfDeclaration(declaration)).As<Digest>());
  }
}

}  // namespace
}  // namespace sluice::test
