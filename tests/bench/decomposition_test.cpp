#include "harness/decomposition.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "bench/sample.h"
#include "harness/crews.h"
#include "support/results.h"

namespace sluice::bench {
namespace {

using test::Must;

Extents AnyExtents(std::uint64_t most) {
  const auto extent = rc::gen::resize(100, rc::gen::inRange<std::uint64_t>(1, most + 1));
  return *rc::gen::container<Extents>(*rc::gen::resize(100, rc::gen::inRange(0, 4)), extent);
}

// Arrays and grids of any number of axes, so that either may have more.
Workload AnyWorkload() {
  Workload workload{.seed = *rc::gen::arbitrary<std::uint64_t>()};
  workload.arrays = {{.name = "a", .dtype = DType::kInt32, .shape = AnyExtents(12)}};
  workload.producers = {.grid = AnyExtents(4),
                        .skew = *rc::gen::element(0.0, 0.3, 4.0),
                        .masked = *rc::gen::element(0.0, 0.4),
                        .scatter = *rc::gen::element(0U, 1U, 3U)};
  workload.groups = {{.name = "g", .grid = AnyExtents(4), .arrays = {0}}};
  return workload;
}

// How many of `boxes` hold each element of `shape`.
std::vector<int> Coverage(const Extents& shape, const std::vector<Box>& boxes) {
  std::vector<int> counts(Product(shape));
  for (const Box& box : boxes) {
    RC_ASSERT(Product(box.count) > 0U);
    for (std::uint64_t element = 0; element < Product(box.count); ++element) {
      std::uint64_t position = 0;
      std::uint64_t rest = element;
      for (std::size_t axis = 0; axis < shape.size(); rest /= box.count[axis++]) {
        RC_ASSERT(box.start[axis] + box.count[axis] <= shape[axis]);
        position = position * shape[axis] + box.start[axis] + rest % box.count[axis];
      }
      ++counts[position];
    }
  }
  return counts;
}

std::vector<Box> AllWritten(const Workload& workload, const Decomposition& decomposition) {
  std::vector<Box> boxes;
  for (Rank rank = 0; rank < workload.producers.Ranks(); ++rank) {
    std::ranges::copy(decomposition.Written(rank, 0), std::back_inserter(boxes));
  }
  return boxes;
}

RC_GTEST_PROP(Decomposition, ReadersExpectExactlyWhatIsWritten, ()) {
  const Workload workload = AnyWorkload();
  const Decomposition decomposition(workload);
  const Extents& shape = workload.arrays[0].shape;
  std::vector<Box> expected;
  std::vector<Box> read;
  for (Rank rank = 0; rank < workload.groups[0].Ranks(); ++rank) {
    const std::optional<Box> box = decomposition.Read(workload.groups[0], rank, 0);
    for (const Patch& patch : box ? decomposition.Patches(0, *box) : std::vector<Patch>()) {
      read.push_back(patch.box);
      if (!patch.hole) expected.push_back(patch.box);
    }
  }
  const std::vector<int> written = Coverage(shape, AllWritten(workload, decomposition));
  RC_ASSERT(Coverage(shape, read) == std::vector<int>(Product(shape), 1));
  RC_ASSERT(Coverage(shape, expected) == written);

  const std::uint64_t bytes = 4 * std::ranges::count(written, 1);
  RC_ASSERT(decomposition.WrittenBytes(0) == bytes);
  RC_ASSERT(decomposition.Declare(0).expected_bytes.value_or(4 * Product(shape)) == bytes);
}

Workload Line(std::string_view producers) {
  return Must(ParseWorkload(Sample(fmt::format(
      R"({{"arrays": [{{"name": "a", "dtype": "uint8", "shape": [110000]}}], "producers": {}}})",
      producers))));
}

TEST(Decomposition, SkewGivesZipfWidths) {
  const Workload workload = Line(R"({"grid": [3], "skew": 1})");
  EXPECT_EQ(AllWritten(workload, Decomposition(workload)),
            (std::vector<Box>{{{0}, {60'000}}, {{60'000}, {30'000}}, {{90'000}, {20'000}}}));
}

TEST(Decomposition, ScatteredRunsAreShortAndKeepTheShares) {
  const Workload workload = Line(R"({"grid": [3], "skew": 1, "scatter": 4})");
  std::uint64_t share = 0;
  std::uint64_t longest = 0;
  for (const Box& run : Decomposition(workload).Written(1, 0)) {
    share += run.count[0];
    longest = std::max(longest, run.count[0]);
  }
  EXPECT_EQ(longest, 7);
  EXPECT_NEAR(share, 30'000, 1500);
}

TEST(Decomposition, RegionsLineUpWithTheLastAxes) {
  const Workload workload = Must(ParseWorkload(Sample(R"({"consumers": [
    {"name": "cut", "grid": [2, 1, 2], "region": {"start": [1, 10, 20], "count": [4, 5, 6]}},
    {"name": "all", "grid": [7], "region": {"start": [20], "count": [6]}, "whole": true}]})")));
  const Decomposition decomposition(workload);
  EXPECT_EQ(decomposition.Read(workload.groups[0], 3, 0), (Box{{3, 10, 23}, {2, 5, 3}}));
  EXPECT_EQ(decomposition.Read(workload.groups[0], 1, 1), (Box{{10, 23}, {5, 3}}));
  EXPECT_EQ(decomposition.Read(workload.groups[0], 3, 1), std::nullopt);
  EXPECT_EQ(decomposition.Read(workload.groups[1], 6, 0), (Box{{0, 0, 20}, {5, 61, 6}}));
}

TEST(Decomposition, DeclaresOnlyTheArraysOfTheStep) {
  const Workload workload = Must(ParseWorkload(Sample(R"({"arrays": [
    {"name": "a", "dtype": "uint8", "shape": [10]},
    {"name": "b", "dtype": "int64", "shape": [10], "every": 2}]})")));
  const Decomposition decomposition(workload);
  EXPECT_EQ(decomposition.Declare(3).arrays.size(), 1);
  EXPECT_EQ(decomposition.WrittenBytes(3), 10);
  EXPECT_EQ(decomposition.Declare(4).arrays.size(), 2);
  EXPECT_EQ(decomposition.WrittenBytes(4), 90);
}

RC_GTEST_PROP(Crews, EachRankRunsOnceAndAVictimRunsAlone, ()) {
  Workload workload = AnyWorkload();
  const Rank victim = *rc::gen::inRange<Rank>(0, workload.producers.Ranks());
  workload.events = {{.action = Action::kKillProducer, .rank = victim}};
  Spread spread{.hosts = *rc::gen::element(1U, 2U, 7U),
                .ranks_per_process = *rc::gen::element(0U, 1U, 5U),
                .ranks_per_client = *rc::gen::element(0U, 3U)};
  std::vector<int> runs(workload.producers.Ranks() + workload.ConsumerRanks());
  for (; spread.host_index < spread.hosts; ++spread.host_index) {
    for (const Process& process : DealRanks(workload, spread)) {
      for (const Crew& crew : process) {
        for (const Rank rank : crew.ranks) {
          ++runs.at(crew.group ? workload.producers.Ranks() + rank : rank);
          const bool alone = process.size() == 1 && crew.ranks.size() == 1;
          RC_ASSERT(crew.group || rank != victim || (alone && crew.events.size() == 1));
        }
      }
    }
  }
  RC_ASSERT(runs == std::vector<int>(runs.size(), 1));
}

}  // namespace
}  // namespace sluice::bench
