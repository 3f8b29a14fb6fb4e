// Typed arrays, boxes, strides and holes.
#include <array>
#include <numeric>
#include <random>
#include <set>

#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::UnorderedElementsAre;
using Values = std::vector<double>;

constexpr std::int64_t kDouble = sizeof(double);

// Each element of `box` holds its own index in an array of `shape`.
Values IndicesIn(const Box& box, const std::vector<std::uint64_t>& shape) {
  Values values{0};
  for (std::size_t axis = 0; axis < shape.size(); ++axis) {
    Values longer;
    for (const double outer : values) {
      for (std::uint64_t index = 0; index < box.count[axis]; ++index) {
        longer.push_back(outer * static_cast<double>(shape[axis]) +
                         static_cast<double>(box.start[axis] + index));
      }
    }
    values = std::move(longer);
  }
  return values;
}

ArraySpec Doubles(std::string name, std::vector<std::uint64_t> shape) {
  return {std::move(name), DType::kFloat64, std::move(shape)};
}

Declaration StepOf(std::vector<ArraySpec> arrays, Rank participants = 1, Rank consumers = 1) {
  return {std::move(arrays), participants, {{kGroup, consumers}}, kNever};
}

Source From(const Values& values, std::string array, Box box) {
  return {std::move(array), std::move(box), DType::kFloat64, values.data()};
}

Result<Values> Fetch(const OpenStep& open, const std::string& array, const Box& box) {
  Values values(std::reduce(box.count.begin(), box.count.end(), 1UL, std::multiplies()), -1);
  const Target target{array, box, DType::kFloat64, values.data()};
  return open.Get({&target, 1}, kPatience).map([&] { return values; });
}

class Arrays : public FlowTest {
 protected:
  void SetUp() override {
    Start({.nodes = 5});
    flow_.emplace(Connect(), FlowSpec{});
  }

  Flow& flow() { return *flow_; }
  void Put(const Declaration& declaration, Rank rank, const std::vector<Source>& pieces,
           Step step = 0) {
    Must(flow().writer(rank).Put(step, declaration, pieces, {.timeout = kPatience}));
  }
  void PutIndices(const Declaration& declaration, Rank rank, const Box& box, Step step = 0) {
    const ArraySpec& array = declaration.arrays[0];
    Put(declaration, rank, {From(IndicesIn(box, array.shape), array.name, box)}, step);
  }
  OpenStep Open(Step step = 0, Rank rank = 0) {
    return Must(flow().reader(rank).Open(step, kPatience));
  }
  static void ExpectIndices(const OpenStep& open, const Box& box) {
    const ArraySpec& array = open.declaration().arrays[0];
    EXPECT_EQ(Must(Fetch(open, array.name, box)), IndicesIn(box, array.shape));
  }

 private:
  std::optional<Flow> flow_;
};

TEST_F(Arrays, AreReadInBoxesThatCutAcrossTheTiles) {
  const Declaration declaration = StepOf({Doubles("t", {3, 10, 12})}, 4, 3);
  for (Rank rank = 0; rank < 4; ++rank) {
    PutIndices(declaration, rank, {{0, rank / 2 * 5UL, rank % 2 * 6UL}, {3, 5, 6}});
  }
  for (Rank rank = 0; rank < 3; ++rank) {
    const OpenStep open = Open(0, rank);
    EXPECT_EQ(open.declaration(), declaration);
    ExpectIndices(open, {{rank, 2, 1}, {1, 7, 10}});
    ExpectIndices(open, {{0, 0, 4UL * rank}, {3, 10, 4}});
  }
}

TEST_F(Arrays, OfScatteredRunsAreRightWhetherOrNotTheirCutRepeats) {
  constexpr std::uint64_t kLength = 960;
  struct Cut {
    std::uint64_t run = 0;
    Rank first = 0;  // The rank that has the first run.
    bool hole = false;
  };
  Declaration declaration = StepOf({Doubles("t", {kLength})}, 2);
  declaration.arrays[0].fill = FillValue(-7.0);
  const std::vector<Cut> cuts{{10}, {10}, {10, 1}, {8}, {8}, {8, 0, true}, {8, 0, true}, {8}, {10}};
  for (Step step = 0; step < cuts.size(); ++step) {
    const auto [run, first, hole] = cuts[step];
    Values values(kLength);
    std::iota(values.begin(), values.end(), static_cast<double>(step * kLength));
    std::array<std::vector<Source>, 2> pieces;
    for (std::uint64_t at = 0; at < kLength; at += run) {
      pieces[(at / run + first) % 2].push_back({"t", {{at}, {run}}, DType::kFloat64, &values[at]});
    }
    // One rank's runs are missing, and the other's are as in the steps before and after.
    for (const Source& piece : hole ? std::exchange(pieces[1], {}) : std::vector<Source>()) {
      std::fill_n(&values[piece.box.start[0]], run, -7.0);
    }
    for (const Rank rank : {step % 2, 1 - step % 2}) Put(declaration, rank, pieces[rank], step);

    const OpenStep open = Open(step);
    EXPECT_EQ(Must(Fetch(open, "t", {{0}, {kLength}})), values) << step;
    EXPECT_EQ(Must(Fetch(open, "t", {{485}, {400}})), Values(&values[485], &values[885])) << step;
  }
}

TEST_F(Arrays, OfManyPiecesFollowAnyOneChangeToThem) {
  constexpr std::uint64_t kLength = 400;
  Declaration declaration = StepOf({Doubles("t", {kLength}), Doubles("u", {kLength})});
  for (ArraySpec& array : declaration.arrays) array.fill = FillValue(-7.0);
  Values values(kLength);
  std::vector<Source> pieces;
  for (std::uint64_t at = 0; at < kLength; at += 4) {
    pieces.push_back({"t", {{at}, {2}}, DType::kFloat64, &values[at], {kDouble}});
  }
  Source& one = pieces[50];
  const std::vector<std::function<void()>> changes{
      [] {},
      [] {},
      [&] { one.data = &values[3]; },
      [&] { one.strides = {3 * kDouble}; },
      [&] { ++one.box.start[0]; },
      [&] { ++one.box.count[0]; },
      [&] { one.array = "u"; },
      [&] { std::swap(declaration.arrays[0], declaration.arrays[1]); }};
  for (Step step = 0; step < changes.size(); ++step) {
    changes[step]();
    std::iota(values.begin(), values.end(), static_cast<double>(step * kLength));
    std::map<std::string, Values> expected{{"t", Values(kLength, -7)}, {"u", Values(kLength, -7)}};
    for (const Source& piece : pieces) {
      for (std::uint64_t i = 0; i < piece.box.count[0]; ++i) {
        expected[piece.array][piece.box.start[0] + i] =
            static_cast<const double*>(piece.data)[i * piece.strides[0] / kDouble];
      }
    }
    Put(declaration, 0, pieces, step);
    const OpenStep open = Open(step);
    for (const auto& [array, wanted] : expected) {
      EXPECT_EQ(Must(Fetch(open, array, {{0}, {kLength}})), wanted) << array << step;
    }
  }
}

TEST_F(Arrays, GiveAnyBoxOfALargeField) {
  const std::vector<std::uint64_t> shape{20, 192, 256};
  const Declaration declaration = StepOf({Doubles("t", shape)}, 6);
  for (Rank rank = 0; rank < 6; ++rank) {
    PutIndices(declaration, rank, {{0, rank / 2 * 64UL, rank % 2 * 128UL}, {20, 64, 128}});
  }
  const OpenStep open = Open();
  std::mt19937_64 random(1);
  for (int round = 0; round < 60; ++round) {
    if (round == 30) Must(cluster().Kill(2));
    Box box;
    for (const std::uint64_t extent : shape) {
      box.start.push_back(random() % extent);
      box.count.push_back(random() % 3 == 0 ? 1 : 1 + random() % (extent - box.start.back()));
    }
    ExpectIndices(open, box);
  }
}

TEST_F(Arrays, ArePutFromHaloedTransposedAndReversedMemory) {
  const Values memory = IndicesIn({{0, 0}, {4, 5}}, {4, 5});
  const Box box{{0, 0}, {2, 3}};
  Put(StepOf({Doubles("interior", {2, 3}), Doubles("transposed", {2, 3}),
              Doubles("reversed", {2, 3}), Doubles("sliced", {2, 3})}),
      0,
      {{"interior", box, DType::kFloat64, &memory[6], {5 * kDouble, kDouble}},
       {"transposed", box, DType::kFloat64, memory.data(), {kDouble, 5 * kDouble}},
       {"reversed", box, DType::kFloat64, &memory[19], {-5 * kDouble, -kDouble}},
       {"sliced", box, DType::kFloat64, memory.data(), {10 * kDouble, 2 * kDouble}}});
  const OpenStep open = Open();
  EXPECT_THAT(Must(Fetch(open, "interior", box)), ElementsAre(6, 7, 8, 11, 12, 13));
  EXPECT_THAT(Must(Fetch(open, "transposed", box)), ElementsAre(0, 5, 10, 1, 6, 11));
  EXPECT_THAT(Must(Fetch(open, "reversed", box)), ElementsAre(19, 18, 17, 14, 13, 12));
  EXPECT_THAT(Must(Fetch(open, "sliced", box)), ElementsAre(0, 2, 4, 10, 12, 14));
}

TEST_F(Arrays, AreGotIntoStridedMemoryAndLeaveItsGapsAlone) {
  const Box box{{0, 0}, {2, 2}};
  PutIndices(StepOf({Doubles("t", {2, 2})}), 0, box);
  Values memory(8, -1);
  const Target target{"t", box, DType::kFloat64, &memory[5], {kDouble, -4 * kDouble}};
  Must(Open().Get({&target, 1}));
  EXPECT_THAT(memory, ElementsAre(-1, 1, 3, -1, -1, 0, 2, -1));
}

TEST_F(Arrays, MayShareAWorkArrayThatIsRefilledAsSoonAsAPutReturns) {
  const Box box{{0}, {kMiB}};
  const Declaration declaration = StepOf({Doubles("t", box.count), Doubles("s", box.count)});
  Values work(kMiB, 4);
  Must(flow().writer().Put(0, declaration, {{From(work, "t", box)}}, {.seal = false}));
  std::ranges::fill(work, 35);
  Pending<void> put = flow().writer().StartPut(0, declaration, {{From(work, "s", box)}});
  Must(put.Wait());
  std::ranges::fill(work, 0);

  const OpenStep open = Open();
  EXPECT_TRUE(Must(Fetch(open, "t", box)) == Values(kMiB, 4));
  EXPECT_TRUE(Must(Fetch(open, "s", box)) == Values(kMiB, 35));
}

TEST_F(Arrays, ReadLandAsTheFillValueAndListIt) {
  Declaration declaration = StepOf({Doubles("t", {8, 8})}, 13);
  declaration.arrays[0].fill = FillValue(-999.0);
  declaration.expected_bytes = 13 * 4 * kDouble;
  const auto tile = [](std::uint64_t at) { return Box{{at / 4 * 2, at % 4 * 2}, {2, 2}}; };
  const std::set<std::uint64_t> land{0, 6, 15};
  Values expected = IndicesIn({{0, 0}, {8, 8}}, {8, 8});
  Rank rank = 0;
  for (std::uint64_t at = 0; at < 16; ++at) {
    if (!land.contains(at)) {
      PutIndices(declaration, rank++, tile(at));
      continue;
    }
    for (const double index : IndicesIn(tile(at), {8, 8})) expected[std::size_t(index)] = -999;
  }
  const OpenStep open = Open();
  EXPECT_EQ(Must(Fetch(open, "t", {{0, 0}, {8, 8}})), expected);
  EXPECT_THAT(Must(open.Holes("t")), UnorderedElementsAre(tile(0), tile(6), tile(15)));
}

TEST_F(Arrays, NeverShowAnEarlierStepThroughAGap) {
  const Declaration declaration = StepOf({Doubles("t", {100})});
  PutIndices(declaration, 0, {{0}, {100}}, 0);
  PutIndices(declaration, 0, {{0}, {60}}, 1);
  const OpenStep open = Open(1);
  EXPECT_TRUE(FailsWith(Fetch(open, "t", {{50}, {20}}), Code::kHole, "[60:70]"));
  ExpectIndices(open, {{0}, {60}});
}

TEST_F(Arrays, CountRanksThatHaveNothingToPutOrGet) {
  const Declaration declaration = StepOf({Doubles("t", {10})}, 8, 2);
  for (Rank rank = 1; rank < 8; ++rank) {
    Put(declaration, rank, {{"t", {{rank}, {0}}, DType::kFloat64, nullptr}});
  }
  EXPECT_EQ(BufferOf(flow(), 0).missing_count, 1);
  PutIndices(declaration, 0, {{0}, {10}});

  const OpenStep idle = Open(0, 1);
  EXPECT_TRUE(Ok(idle.Get({})));
  EXPECT_TRUE(Ok(idle.Get({{Target{"t", {{10}, {0}}, DType::kFloat64, nullptr}}})));
  Must(idle.Release());
  ExpectIndices(Open(), {{0}, {10}});
  Must(flow().reader().Release(0));
  AwaitEmpty();
}

TEST_F(Arrays, MayChangeShapeFromStepToStep) {
  const std::vector<std::uint64_t> lengths{200, 100, 0, 300};
  for (Step step = 0; step < lengths.size(); ++step) {
    PutIndices(StepOf({Doubles("floats", {lengths[step]})}), 0, {{0}, {lengths[step]}}, step);
  }
  for (const std::uint64_t length : lengths) {
    const OpenStep open = Must(flow().reader().Next());
    EXPECT_THAT(open.declaration().arrays[0].shape, ElementsAre(length));
    ExpectIndices(open, {{0}, {length}});
  }
}

TEST_F(Arrays, MayChangeDecompositionFromStepToStep) {
  const Declaration declaration = StepOf({Doubles("t", {100})}, 2);
  for (Step step = 0; step < 12; ++step) {
    const std::uint64_t cut = 10 + step % 4 * 20;
    PutIndices(declaration, step % 2, {{0}, {cut}}, step);
    PutIndices(declaration, 1 - step % 2, {{cut}, {100 - cut}}, step);
  }
  for (Step step = 0; step < 12; ++step) ExpectIndices(Open(step), {{0}, {100}});
}

TEST_F(Arrays, GatherAnUnstructuredMeshsRunsInGlobalOrder) {
  constexpr Rank kWriters = 7;
  std::mt19937_64 random(1);
  std::vector<std::vector<Box>> runs(kWriters);
  std::uint64_t cells = 0;
  for (Rank run = 0; run < kWriters * 1000; ++run) {
    cells += runs[run % kWriters].emplace_back(Box{{cells}, {1 + random() % 20}}).count[0];
  }
  const Values mesh = IndicesIn({{0}, {cells}}, {cells});
  for (Rank rank = 0; rank < kWriters; ++rank) {
    std::ranges::shuffle(runs[rank], random);
    std::vector<Source> pieces;
    for (const Box& run : runs[rank]) {
      pieces.push_back({"t", run, DType::kFloat64, &mesh[run.start[0]]});
    }
    Put(StepOf({Doubles("t", {cells})}, kWriters, 3), rank, pieces);
  }
  for (Rank rank = 0; rank < 3; ++rank) {
    const std::uint64_t start = cells * rank / 3;
    ExpectIndices(Open(0, rank), {{start}, {cells * (rank + 1) / 3 - start}});
  }
}

TEST_F(Arrays, TakeOffsetsPastTwoToTheForty) {
  constexpr std::uint64_t kFar = std::uint64_t{1} << 41U;
  Declaration declaration = StepOf({Doubles("t", {2 * kFar})}, 2);
  declaration.arrays[0].fill = FillValue(0.5);
  declaration.expected_bytes = kMiB;
  PutIndices(declaration, 0, {{kFar - 1000}, {1003}});
  PutIndices(declaration, 1, {{kFar + 3}, {1000}});
  const OpenStep open = Open();
  ExpectIndices(open, {{kFar - 1000}, {2003}});
  EXPECT_THAT(Must(Fetch(open, "t", {{2 * kFar - 4}, {4}})), Each(0.5));
}

TEST_F(Arrays, ComeTenThousandToAStepInOnePut) {
  Step step = 0;
  for (const std::size_t count : {100, 1'000, 10'000}) {
    const Values values = IndicesIn({{0}, {4 * count}}, {4 * count});
    Values got(values.size());
    Declaration declaration = StepOf({});
    std::vector<Source> sources;
    std::vector<Target> targets;
    for (std::size_t index = 0; index < count; ++index) {
      const ArraySpec& array = declaration.arrays.emplace_back(Doubles(std::to_string(index), {4}));
      sources.push_back({array.name, {{0}, {4}}, array.dtype, &values[4 * index]});
      targets.push_back({array.name, {{0}, {4}}, array.dtype, &got[4 * index]});
    }
    Put(declaration, 0, sources, step);
    // A fragment for each array would take 256 bytes or more for these 32.
    EXPECT_LT(BufferOf(flow(), step).memory_bytes, 3 * values.size() * kDouble);
    Must(Open(step++).Get(targets, kPatience));
    EXPECT_EQ(got, values);
  }
}

TEST_F(Arrays, AreListedWithUnitsAndAbsentDiffersFromNotYet) {
  ArraySpec temperature = Doubles("t", {2});
  temperature.units = "degC";
  temperature.dims = {"depth"};
  const Values values{86'400, 7};
  const std::vector<Source> always{From(values, "t", {{0}, {2}}), From(values, "time", {})};
  Put(StepOf({temperature, Doubles("time", {})}), 0, always, 23);

  const OpenStep open = Open(23);
  EXPECT_THAT(open.declaration().arrays, ElementsAre(temperature, Doubles("time", {})));
  EXPECT_THAT(Must(Fetch(open, "time", {})), ElementsAre(86'400));
  EXPECT_TRUE(FailsWith(Fetch(open, "daily_mean", {}), Code::kNoSuchArray, "daily_mean"));
  const auto next = [&](Timeout timeout) { return flow().reader().Open(24, timeout); };
  EXPECT_TRUE(FailsWith(Impatiently(next), Code::kNotYet));
}

TEST_F(Arrays, OfEveryTypeShareAStep) {
  std::array<std::uint8_t, 64> bytes{};
  std::iota(bytes.begin(), bytes.end(), 1);
  Declaration declaration = StepOf({});
  std::vector<Source> sources;
  for (auto dtype = DType::kInt8; SizeOf(dtype) > 0; dtype = DType(std::uint8_t(dtype) + 1)) {
    const std::string name(DTypeName(dtype));
    declaration.arrays.push_back({name, dtype, {3}});
    sources.push_back({name, {{0}, {3}}, dtype, bytes.data()});
  }
  ASSERT_EQ(sources.size(), 16);
  Put(declaration, 0, sources);
  const OpenStep open = Open();
  for (const Source& source : sources) {
    std::vector<std::uint8_t> got(2 * SizeOf(source.dtype));
    Must(open.Get({{Target{source.array, {{1}, {2}}, source.dtype, got.data()}}}));
    EXPECT_THAT(got, testing::ElementsAreArray(&bytes[SizeOf(source.dtype)], got.size()));
  }
}

}  // namespace
}  // namespace sluice::test
