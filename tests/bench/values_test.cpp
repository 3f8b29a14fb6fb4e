#include "harness/values.h"

#include <gtest/gtest.h>

#include "harness/rank_memory.h"
#include "support/results.h"

namespace sluice::bench {
namespace {

class Values : public testing::TestWithParam<std::tuple<DType, ValueKind>> {
 protected:
  Values() { Generate(view_, shape_, pattern_); }

  const Extents shape_ = {3, 4, 9, 150};
  const Workload workload_{
      .arrays = {{.name = "a", .dtype = std::get<DType>(GetParam()), .shape = shape_}}};
  const RankMemory memory_ = test::Must(
      RankMemory::Allocate(workload_, {{.view = {.box = {{1, 1, 2, 5}, {2, 3, 4, 131}}}}}, {1, 2}));
  const View view_ = memory_.tiles().front().view;
  const ValueKind kind_ = std::get<ValueKind>(GetParam());
  const Pattern pattern_ = Pattern::OfData(kind_, 7, 3, 0);
};

TEST_P(Values, AnyPartVerifiesByItself) {
  EXPECT_EQ(FindWrongValue(view_, shape_, pattern_), std::nullopt);
  EXPECT_EQ(FindWrongValue(view_.Part({{2, 2, 3, 70}, {1, 2, 2, 9}}), shape_, pattern_),
            std::nullopt);
}

TEST_P(Values, AWrongBitIsFoundWhereverItIs) {
  for (const Extents& index : {Extents{1, 1, 2, 5}, {2, 2, 4, 69}, {2, 3, 5, 135}}) {
    const View element = view_.Part({index, {1, 1, 1, 1}});
    for (std::byte& byte : std::span(element.data, element.element_bytes)) {
      byte ^= std::byte{0x10};
      EXPECT_EQ(FindWrongValue(view_, shape_, pattern_), index);
      byte ^= std::byte{0x10};
    }
  }
}

TEST_P(Values, DependOnSeedStepArrayAndPosition) {
  for (const Pattern other : {Pattern::OfData(kind_, 8, 3, 0), Pattern::OfData(kind_, 7, 4, 0),
                              Pattern::OfData(kind_, 7, 3, 1), Pattern::OfHoles(7, 0)}) {
    EXPECT_TRUE(FindWrongValue(view_, shape_, other));
  }
  for (std::size_t axis = 0; axis < shape_.size(); ++axis) {
    View shifted = view_;
    --shifted.box.start[axis];
    EXPECT_TRUE(FindWrongValue(shifted, shape_, pattern_)) << axis;
  }
}

TEST_P(Values, SpoilingLeavesNoElementRight) {
  for (const Pattern pattern : {pattern_, Pattern::OfHoles(7, 0)}) {
    Generate(view_, shape_, pattern);
    Spoil(view_, shape_, pattern);
    for (std::uint64_t column = 5; column < 136; ++column) {
      const View element = view_.Part({{2, 3, 5, column}, {1, 1, 1, 1}});
      EXPECT_TRUE(FindWrongValue(element, shape_, pattern)) << column;
    }
  }
}

TEST_P(Values, LeaveTheHaloPoisoned) {
  const auto element = static_cast<std::int64_t>(view_.element_bytes);
  EXPECT_EQ(view_.strides[2], (131 + 4) * element);
  EXPECT_EQ(view_.data[-1], kPoison);
  EXPECT_EQ(view_.data[131 * element], kPoison);
  EXPECT_EQ(view_.data[-view_.strides[2]], kPoison);
  EXPECT_EQ(view_.data[4 * view_.strides[2]], kPoison);
}

INSTANTIATE_TEST_SUITE_P(EachWidth, Values,
                         testing::Combine(testing::Values(DType::kUint8, DType::kFloat32,
                                                          DType::kInt64),
                                          testing::Values(ValueKind::kLand, ValueKind::kSea,
                                                          ValueKind::kNoise, ValueKind::kRamps)),
                         [](const auto& info) {
                           return fmt::format("{}_{}", DTypeName(std::get<DType>(info.param)),
                                              kValueKindNames.at(static_cast<std::size_t>(
                                                  std::get<ValueKind>(info.param))));
                         });

}  // namespace
}  // namespace sluice::bench
