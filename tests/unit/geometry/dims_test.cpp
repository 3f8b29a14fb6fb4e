#include "sluice/dims.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/codec.h"
#include "sluice/model.h"

namespace sluice {
namespace {

using Numbers = std::vector<std::uint64_t>;

// From none to more than an array may have, which must reach the check that refuses it.
class DimsOfLength : public testing::TestWithParam<std::size_t> {
 protected:
  DimsOfLength() { std::iota(numbers.begin(), numbers.end(), 7); }
  Numbers numbers = Numbers(GetParam());
};
INSTANTIATE_TEST_SUITE_P(Axes, DimsOfLength, testing::Range<std::size_t>(0, kMaxAxes + 2));

TEST_P(DimsOfLength, CopiesAreIndependent) {
  Dims original = numbers;
  const Dims copy = original;
  Dims assigned{1, 2, 3, 4, 5};
  assigned = original;
  std::ranges::fill(original, 0);
  EXPECT_EQ(Numbers(copy), numbers);
  EXPECT_EQ(Numbers(assigned), numbers);
  EXPECT_EQ(Dims(std::move(assigned)), copy);
}

TEST_P(DimsOfLength, GrowsAndShrinksLikeAVector) {
  Dims dims;
  for (const std::uint64_t number : numbers) dims.push_back(number);
  for (const std::size_t axes : {6, 2, 4, 9, 0, 3}) {
    ASSERT_EQ(Numbers(dims), numbers);
    dims.resize(axes, axes);
    numbers.resize(axes, axes);
  }
}

TEST_P(DimsOfLength, ACopyOfOneThatHasShrunkCanGrow) {
  Dims shrunk = numbers;
  shrunk.clear();
  Dims copy = shrunk;
  for (const std::uint64_t number : numbers) copy.push_back(number);
  EXPECT_EQ(Numbers(copy), numbers);
}

TEST_P(DimsOfLength, IsEncodedLikeAVector) {
  EXPECT_EQ(Encode(Dims(numbers)), Encode(numbers));
  EXPECT_EQ(Decode<Dims>(Encode(numbers)).value(), numbers);
}

TEST(Dims, AreOrderedByTheirFirstDifference) {
  EXPECT_LT((Dims{1, 9}), (Dims{2, 0}));
  EXPECT_LT((Dims{1}), (Dims{1, 0}));
}

}  // namespace
}  // namespace sluice
