// Puts and gets against index lists.
#include "cluster/harness/flow_test.h"
#include "support/random_pieces.h"

namespace sluice::test {
namespace {

using Indices = std::vector<std::int64_t>;

TestPiece Listed(const Shape& shape, std::size_t array, Indices indices, std::uint32_t axis = 0) {
  TestPiece piece{.array = array, .box = geometry::Whole(shape), .axis = axis};
  piece.box.count[axis] = indices.size();
  piece.indices = std::move(indices);
  piece.strides = {static_cast<std::int64_t>(piece.box.count[1]), 1};
  piece.memory.resize(geometry::Elements(piece.box.count), kUntouched);
  return piece;
}

TestPiece Boxed(std::size_t array, const Box& box) {
  return {.array = array,
          .box = box,
          .strides = {static_cast<std::int64_t>(box.count[1]), 1},
          .memory = std::vector(geometry::Elements(box.count), kUntouched)};
}

TestStep EmptyStep(const Shape& shape, std::size_t arrays, Rank ranks) {
  TestStep step{shape, {{}, ranks, {{kGroup, 1}}, kNever}};
  for (std::size_t array = 0; array < arrays; ++array) {
    step.declaration.arrays.push_back({"a" + std::to_string(array), DType::kUint32, shape});
    step.counts.emplace_back(geometry::Elements(shape), 1);
  }
  step.puts.resize(ranks);
  return step;
}

// Two arrays, whose cells along `axis` the ranks own at random.
TestStep Mesh(const Shape& shape, Rank ranks, std::uint32_t axis = 0, std::uint64_t seed = 0) {
  TestStep step = EmptyStep(shape, 2, ranks);
  Indices cells(shape[axis]);
  std::iota(cells.begin(), cells.end(), 0);
  std::ranges::shuffle(cells, std::mt19937_64(seed));
  for (Rank rank = 0; rank < ranks; ++rank) {
    const Indices own(cells.begin() + std::ssize(cells) * rank / ranks,
                      cells.begin() + std::ssize(cells) * (rank + 1) / ranks);
    step.puts[rank] = {Listed(shape, 0, own, axis), Listed(shape, 1, own, axis)};
  }
  return step;
}

class Lists : public FlowTest {
 protected:
  void StartWith(launch::LocalOptions options = {.nodes = 5}) {
    Start(std::move(options));
    Reconnect();
  }
  // As if every rank's process were restarted.
  void Reconnect(std::string stream = "mesh") {
    flow_.emplace(Connect(), FlowSpec{.stream = std::move(stream)});
  }
  Flow& flow() { return *flow_; }

  Status Put(TestStep& step, Step number, Rank rank, bool seal = true) {
    for (TestPiece& piece : step.puts[rank]) piece.memory = piece.Expected(step.shape, number);
    return flow().writer(rank).Put(number, step.declaration, AsPieces<Source>(step.puts[rank]),
                                   {.seal = seal, .timeout = kPatience});
  }
  void Produce(TestStep& step, Step number) {
    for (Rank rank = 0; rank < step.puts.size(); ++rank) Must(Put(step, number, rank));
  }
  OpenStep Open(Step number) { return Must(flow().reader().Open(number, kPatience)); }

  static Status Get(const TestStep& step, const OpenStep& open, std::vector<TestPiece> pieces) {
    return open.Get(AsPieces<Target>(pieces), kPatience).and_then([&]() -> Status {
      for (const TestPiece& piece : pieces) {
        if (piece.memory != piece.Expected(step.shape, open.step(), &step.counts[piece.array])) {
          return Fail(Code::kSystem, "wrong values in array {}", piece.array);
        }
      }
      return {};
    });
  }
  // In global order, in a thin slab, and as another partition.
  Status Read(const TestStep& step, Step number) {
    const OpenStep open = Open(number);
    const Box slab{{step.shape[0] / 3, step.shape[1] / 3}, {step.shape[0] / 2, 1}};
    const Box whole = geometry::Whole(step.shape);
    return Get(step, open, {Boxed(0, whole), Boxed(1, whole)})
        .and_then([&] { return Get(step, open, {Boxed(1, slab)}); })
        .and_then([&] { return Get(step, open, Mesh(step.shape, 3, 0, 99).puts[1]); });
  }

 private:
  std::optional<Flow> flow_;
};

TEST_F(Lists, OfEveryKindAreReadInEveryWay) {
  StartWith();
  for (Step number = 0; number < 120; ++number) {
    SCOPED_TRACE(number);
    RandomPieces random(number / 2);  // Every other step is cut like the one before.
    TestStep step = random.MakeStep(number % 8 < 2 ? 6000 : 40);
    step.declaration.consumers = {{kGroup, 1}};
    step.declaration.fill_timeout = kNever;
    for (ArraySpec& array : step.declaration.arrays) array.fill = FillValue(kFillValue);
    Produce(step, number);
    const OpenStep open = Open(number);
    for (int gets = 0; gets < 3; ++gets) ASSERT_TRUE(Ok(Get(step, open, random.MakeGet(step))));
    std::uint64_t missing = 0;
    for (const Box& hole : Must(open.Holes("a0"))) missing += geometry::Elements(hole.count);
    ASSERT_EQ(missing, std::ranges::count(step.counts[0], 0));
    Must(open.Release(kPatience));
  }
  AwaitEmpty();
}

TEST_F(Lists, OfRandomCellsFitTheSmallestLedger) {
  StartWith({.nodes = 3, .memory = kSmallestNode});
  TestStep step = Mesh({163'842, 1}, 16);
  for (Step number = 0; number < 3; ++number) Produce(step, number);
  EXPECT_EQ(BufferOf(flow(), 2).written_bytes, 2 * 163'842 * sizeof(std::uint32_t));
  for (Step number = 0; number < 3; ++number) EXPECT_TRUE(Ok(Read(step, number)));
}

TEST_F(Lists, ThatOverlapKeepTheStepShutAndNameTheIndex) {
  StartWith();
  const Shape shape{8, 2};
  const auto step_of = [&](const std::vector<TestPiece>& by_rank) {
    TestStep step = EmptyStep(shape, 1, by_rank.size());
    for (Rank rank = 0; rank < by_rank.size(); ++rank) step.puts[rank] = {by_rank[rank]};
    return step;
  };
  const TestPiece evens = Listed(shape, 0, {6, 0, 2, 4});
  const std::vector<std::pair<TestStep, std::string>> cases{
      {step_of({evens, Listed(shape, 0, {1, 3, 4, 5, 7})}),
       "rank 1 overlaps rank 0 in array 'a0' at [4, 0]"},
      {step_of({evens, evens}), "rank 1 overlaps rank 0 in array 'a0' at [0, 0]"},
      {step_of({evens, Listed(shape, 0, {7, 6}), Listed(shape, 0, {})}),
       "rank 1 overlaps rank 0 in array 'a0' at [6, 0]"},
      {step_of({evens, Boxed(0, {{1, 1}, {2, 1}})}),
       "overlaps the box [1:3, 1:2] in array 'a0' at [2, 1]"},
      {step_of({Boxed(0, {{1, 1}, {2, 1}}), evens}),
       "overlaps the box [1:3, 1:2] in array 'a0' at [2, 1]"}};
  Step number = 0;
  for (auto [step, message] : cases) {
    const Rank last = step.puts.size() - 1;
    for (Rank rank = 0; rank < last; ++rank) Must(Put(step, number, rank));
    for (int tries = 0; tries < 2; ++tries) {
      EXPECT_TRUE(FailsWith(Put(step, number, last), Code::kOverlap, message));
    }
    EXPECT_EQ(BufferOf(flow(), number++).missing_count, 1);
  }

  // The rank that was refused may put something else.
  TestStep mended = step_of({evens, Listed(shape, 0, {1, 3, 5, 7})});
  Must(Put(mended, 0, 1));
  EXPECT_TRUE(Ok(Get(mended, Open(0), {Boxed(0, geometry::Whole(shape))})));

  // A cut that passed excuses no other.
  Produce(mended, number++);
  mended.puts[1] = {Listed(shape, 0, {1, 3, 5, 6})};
  Must(Put(mended, number, 0));
  EXPECT_TRUE(FailsWith(Put(mended, number++, 1), Code::kOverlap, "at [6, 0]"));

  mended.puts[0].push_back(Listed(shape, 0, {3, 2}));
  EXPECT_TRUE(FailsWith(Put(mended, number, 0), Code::kOverlap, "two pieces of rank 0 overlap"));
}

TEST_F(Lists, ThatLeaveAHoleNameItsIndex) {
  StartWith();
  TestStep step = EmptyStep({8, 2}, 1, 2);
  step.puts = {{Listed(step.shape, 0, {6, 0, 2, 4})}, {Listed(step.shape, 0, {7, 1, 3})}};
  Produce(step, 0);
  const OpenStep open = Open(0);
  EXPECT_TRUE(FailsWith(Get(step, open, {Boxed(0, {{2, 1}, {6, 1}})}), Code::kHole,
                        "nobody put [5, 1] of array 'a0'"));
  EXPECT_TRUE(FailsWith(Get(step, open, {Listed(step.shape, 0, {0, 5})}), Code::kHole, "[5, 0]"));
  EXPECT_TRUE(Ok(Get(step, open, {Listed(step.shape, 0, {7, 4, 7})})));
  EXPECT_THAT(Must(open.Holes("a0")), testing::ElementsAre(Box{{5, 0}, {1, 2}}));
}

TEST_F(Lists, AreRepeatedByARestartedRankAndNotChanged) {
  StartWith();
  TestStep step = Mesh({5000, 3}, 3);
  Must(Put(step, 0, 0));
  Must(Put(step, 0, 1, /*seal=*/false));
  Reconnect();
  for (TestPiece& piece : step.puts[0]) std::ranges::reverse(*piece.indices);
  Produce(step, 0);
  Produce(step, 0);
  TestStep other = Mesh(step.shape, 3, 0, 1);
  EXPECT_TRUE(FailsWith(Put(other, 0, 2), Code::kConflict));
  EXPECT_TRUE(Ok(Read(step, 0)));
}

TEST_F(Lists, MayChangeAtARewindUnderTheSameReader) {
  StartWith();
  TestStep before = Mesh({3, 5000}, 4, 1);
  for (Step number = 0; number < 2; ++number) Produce(before, number);
  EXPECT_TRUE(Ok(Read(before, 1)));
  Must(flow().client().Rewind(flow().stream(), 1, kPatience));
  TestStep after = Mesh(before.shape, 4, 1, 1);
  Flow restarted(Connect(), flow().spec());
  for (Rank rank = 0; rank < 4; ++rank) {
    for (TestPiece& piece : after.puts[rank]) piece.memory = piece.Expected(after.shape, 1);
    Must(restarted.writer(rank).Put(1, after.declaration, AsPieces<Source>(after.puts[rank]),
                                    {.timeout = kPatience}));
  }
  EXPECT_TRUE(FailsWith(flow().reader().Open(1, kPatience), Code::kRewound));
  EXPECT_TRUE(Ok(Read(after, 1)));
  EXPECT_TRUE(Ok(Read(before, 0)));
}

TEST_F(Lists, SurviveANodeLostWhileTheStepFillsAndARestartOfAll) {
  StartWith();
  AwaitProtected();
  TestStep step = Mesh({200'000, 3}, 6);
  for (Rank rank = 0; rank < 5; ++rank) Must(Put(step, 0, rank));
  Must(cluster().Wipe(2));
  Must(Put(step, 0, 5));
  EXPECT_TRUE(Ok(Read(step, 0)));
  Revive(2);
  for (NodeId node = 0; node < nodes(); ++node) Must(cluster().Kill(node));
  Must(cluster().Up());
  Reconnect();
  EXPECT_TRUE(Ok(Read(step, 0)));
}

TEST_F(Lists, AreReadFromFlashByANewReader) {
  StartWith({.nodes = 4, .memory = kSmallestNode, .flash = 256 * kMiB});
  TestStep step = Mesh({250'000, 4}, 4);
  constexpr Step kBacklog = 12;
  for (Step number = 0; number < kBacklog; ++number) Produce(step, number);
  const BufferStatus least = std::ranges::min(GetStatus().buffers, {}, &BufferStatus::memory_bytes);
  ASSERT_LT(least.memory_bytes, least.written_bytes);
  Reconnect();
  EXPECT_TRUE(Ok(Read(step, least.step)));
}

TEST_F(Lists, ThatAreLostNeverPassForHolesAndTakeNothingElse) {
  StartWith();
  AwaitProtected();
  constexpr Rank kRanks = 40;
  TestStep step = Mesh({4000, 2}, kRanks);
  for (ArraySpec& array : step.declaration.arrays) array.fill = FillValue(kFillValue);
  Produce(step, 0);
  TestStep filling = Mesh(step.shape, kRanks, 0, 1);
  for (Rank rank = 1; rank < kRanks; ++rank) Must(Put(filling, 1, rank));
  AwaitStatus("all to vote", [](const ClusterStatus& now) {
    return std::ranges::all_of(now.nodes, &NodeStatus::voter);
  });
  for (const NodeId node : {1, 2}) Must(cluster().Kill(node));
  for (const NodeId node : {1, 2}) Must(cluster().Wipe(node));
  Must(cluster().Up());
  Reconnect();

  const OpenStep open = Open(0);
  Rank lost = 0;
  for (const std::vector<TestPiece>& own : step.puts) {
    const Status got = Get(step, open, {Listed(step.shape, 0, *own[0].indices)});
    ASSERT_TRUE(got || FailsWith(got, Code::kDataLost)) << Describe(got.error());
    lost += got ? 0 : 1;
  }
  EXPECT_GT(lost, 0);
  EXPECT_LT(lost, kRanks);
  EXPECT_TRUE(FailsWith(open.Holes("a0", kPatience), Code::kDataLost));

  // As with boxes, it is the readers of a step that hear of its loss, and not the model.
  Must(Put(filling, 1, 0));
  EXPECT_TRUE(FailsWith(Read(filling, 1), Code::kDataLost));
  EXPECT_TRUE(Ok(Get(filling, Open(1), {Listed(step.shape, 0, *filling.puts[0][0].indices)})));
}

}  // namespace
}  // namespace sluice::test
