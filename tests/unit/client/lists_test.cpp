// Index lists with no cluster: puts are packed into memory, and gets are copied out of that.
#include <gmock/gmock.h>

#include "client/lists/coverage.h"
#include "client/lists/listed_get.h"
#include "support/random_pieces.h"
#include "support/results.h"

namespace sluice::client {
namespace {

using test::FailsWith;
using test::Must;
using test::RandomPieces;
using test::TestPiece;
using test::TestStep;

constexpr std::uint64_t kSeeds = 3000;

class Stored {
 public:
  explicit Stored(TestStep& step)
      : schema_(Must(Schema::Of(step.declaration))), known_(std::make_shared<KnownCut>(schema_)) {
    known_->with_boxes.resize(step.counts.size());
    for (Rank rank = 0; rank < step.puts.size(); ++rank) {
      const std::vector<Source> pieces = test::AsPieces<Source>(step.puts[rank]);
      const PutContents contents = Must(ContentsOf(*schema_, rank, pieces));
      bytes_.push_back(transfer::Pack(contents.parts).first);
      EXPECT_TRUE(core::Matches(contents.layout, step.declaration));
      EXPECT_EQ(core::BytesOf(contents.layout), bytes_.back().size());
      for (const core::Patch& patch : contents.layout) {
        if (core::IsListing(patch)) {
          Must(known_->cut.Add({rank}, patch, contents.Table()));
          continue;
        }
        boxes_.push_back({0, rank, patch});
        std::fill_n(known_->with_boxes.begin() + patch.first_array, patch.arrays, true);
      }
    }
    known_->cut.FindFamilies();
  }

  [[nodiscard]] const KnownCut& known() const { return *known_; }

  [[nodiscard]] std::vector<core::Patch> Patches() const {
    std::vector<core::Patch> patches;
    for (const auto& match : boxes_) patches.push_back(match.stored);
    return patches;
  }

  Status Get(const std::vector<Target>& pieces) {
    const std::vector<Numbered<Target>> checked = Must(CheckPieces(*schema_, pieces));
    const ListedGet get(known_, checked);
    std::vector<Rank> ranks;
    core::Plan of_layouts;
    core::Plan of_boxes;
    const auto add = [&](core::Plan& plan, Rank rank) {
      const Striping striping{.bytes = bytes_[rank].size()};
      plan.puts.push_back({{}, striping, std::vector<NodeId>(striping.fragments())});
      ranks.push_back(rank);
    };
    for (const Digest& layout : get.layouts()) add(of_layouts, layout.low);
    for (Rank rank = 0; rank < bytes_.size(); ++rank) add(of_boxes, rank);
    for (std::uint32_t index = 0; index < get.boxes().size(); ++index) {
      const core::Patch& wanted = get.boxes()[index];
      for (const auto& [unused, rank, stored] : boxes_) {
        if (geometry::Intersect(wanted.box, stored.box) &&
            wanted.first_array < stored.first_array + stored.arrays &&
            stored.first_array < wanted.first_array + wanted.arrays) {
          of_boxes.matches.push_back({index, rank, stored});
        }
      }
    }
    return get.Prepare(of_layouts, of_boxes).map([&](const transfer::GetJob& job) {
      for (const transfer::GetJob::Part& part : job.parts) {
        const Bytes& put = bytes_[ranks[part.put]];
        Bytes packed(part.source.bytes());
        Check(part.source.Within(0, packed.size(), put.size()), "a node would take the pattern");
        Check(part.target.bytes() == packed.size(), "both patterns have the same bytes");
        geometry::Gather(put.data(), part.source, 0, packed);
        geometry::Scatter(packed, part.base, part.target, 0);
      }
      get.Finish();
    });
  }

 private:
  std::shared_ptr<const Schema> schema_;
  std::shared_ptr<KnownCut> known_;
  std::vector<Bytes> bytes_;  // By rank.
  std::vector<core::Plan::Match> boxes_;
};

std::string NameOf(const TestStep& step, std::uint64_t position) {
  return fmt::format("[{}]", fmt::join(geometry::IndexAt(position, step.shape), ", "));
}

// How an error may name a hole that the get meets.
std::vector<std::string> HolesMet(const TestStep& step, const std::vector<TestPiece>& get) {
  std::vector<std::string> holes;
  for (const TestPiece& piece : get) {
    if (!step.declaration.arrays[piece.array].fill.empty()) continue;
    for (const auto& [position, slot] : piece.Elements(step.shape)) {
      if (step.counts[piece.array][position] > 0) continue;
      holes.push_back(fmt::format("nobody put {} of array 'a{}', and it has no fill value",
                                  NameOf(step, position), piece.array));
    }
  }
  return holes;
}

TEST(Lists, AnyGetOfAnyPutsHasTheRightValuesOrNamesAHole) {
  int filled = 0;
  int shuffled = 0;
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    RandomPieces random(seed);
    TestStep step = random.MakeStep(24);
    Stored stored(step);
    for (int gets = 0; gets < 4; ++gets) {
      const std::vector<TestPiece> blank = random.MakeGet(step);
      const std::vector<std::string> holes = HolesMet(step, blank);
      for (const bool planned : {false, true}) {
        std::vector<TestPiece> get = blank;
        const std::size_t plans = stored.known().plans.size();
        const Status got = stored.Get(test::AsPieces<Target>(get));
        ASSERT_TRUE(!planned || stored.known().plans.size() == plans);
        ASSERT_EQ(got.has_value(), holes.empty());
        if (!got) {
          ASSERT_EQ(got.error().code, Code::kHole);
          ASSERT_THAT(holes, testing::Contains(got.error().message));
          continue;
        }
        for (const TestPiece& piece : get) {
          ASSERT_EQ(piece.memory, piece.Expected(step.shape, 0, &step.counts[piece.array]));
          ++filled;
        }
      }
    }
    for (const auto& [key, plan] : stored.known().plans) shuffled += plan->shuffle ? 1 : 0;
  }
  EXPECT_GT(filled, kSeeds);
  EXPECT_GT(shuffled, kSeeds / 10);
}

TEST(Lists, AnyOverlapIsFoundAndNamesAnElementThatWasPutTwice) {
  int overlaps = 0;
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    RandomPieces random(seed);
    TestStep step = random.MakeStep(24);
    const TestPiece extra = random.MakePiece(step.shape, /*repeats=*/false);
    // Whether boxes overlap boxes is for the ledger to say.
    const auto has_box = [](const std::vector<TestPiece>& put) {
      return !std::ranges::all_of(put, [](const TestPiece& piece) { return bool{piece.indices}; });
    };
    const bool may_overlap = extra.indices || std::ranges::none_of(step.puts, has_box);
    random.Add(step, random.Below(step.puts.size()), extra, may_overlap);
    std::vector<testing::Matcher<std::string>> twice;
    for (std::size_t array = 0; array < step.counts.size(); ++array) {
      for (std::uint64_t position = 0; position < step.counts[array].size(); ++position) {
        if (step.counts[array][position] < 2) continue;
        twice.emplace_back(
            testing::EndsWith(fmt::format("array 'a{}' at {}", array, NameOf(step, position))));
      }
    }
    const Stored stored(step);
    const Status apart = CheckDisjoint(stored.known().cut, stored.Patches());
    ASSERT_EQ(apart.has_value(), twice.empty());
    if (apart) continue;
    ASSERT_EQ(apart.error().code, Code::kOverlap);
    ASSERT_THAT(apart.error().message, testing::AnyOfArray(twice));
    ++overlaps;
  }
  EXPECT_GT(overlaps, kSeeds / 4);
}

TEST(Lists, HolesAreJustWhatNobodyPut) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    TestStep step = RandomPieces(seed).MakeStep(24);
    const Stored stored(step);
    for (std::uint32_t array = 0; array < step.counts.size(); ++array) {
      std::vector<Box> covers;
      for (const core::Patch& patch : stored.Patches()) {
        if (array - patch.first_array < patch.arrays) covers.push_back(patch.box);
      }
      for (const Box& box : HolesOf(stored.known().cut, array, covers)) {
        const TestPiece hole{.box = box, .strides = std::vector<std::int64_t>(step.shape.size())};
        for (const auto& element : hole.Elements(step.shape))
          ++step.counts[array][element.position];
      }
      ASSERT_THAT(step.counts[array], testing::Each(1));
    }
  }
}

TEST(Lists, APutIsTheSameInWhateverOrderItsPiecesAndEntriesCome) {
  const auto schema = Must(Schema::Of(
      {.arrays = {{"a", DType::kInt32, {9}}, {"b", DType::kInt32, {9}}}, .consumers = {{"all"}}}));
  const auto pack = [&](const std::vector<std::int64_t>& indices, const char* first,
                        const char* second) {
    const std::vector<std::int32_t> values(indices.begin(), indices.end());
    const IndexList list = Must(IndexList::Of(indices));
    const Box box{{0}, {indices.size()}};
    const std::vector<Source> pieces{{first, box, DType::kInt32, values.data(), {}, list},
                                     {second, box, DType::kInt32, values.data(), {}, list}};
    const PutContents contents = Must(ContentsOf(*schema, 0, pieces));
    return std::pair(contents.layout, transfer::Pack(contents.parts).first);
  };
  EXPECT_EQ(pack({7, 2, 5}, "a", "b"), pack({5, -1, 7, 2}, "b", "a"));
  EXPECT_NE(pack({7, 2, 5}, "a", "b").first, pack({7, 2, 6}, "a", "b").first);
}

TEST(Lists, PiecesOfAnArrayMayShareMemory) {
  TestStep step{{6}, {{{"a0", DType::kUint32, {6}}}, 2, {{"all"}}}, {}, {{}}};
  for (const std::vector<std::int64_t>& own : {std::vector{4L, 0L, 2L}, std::vector{1L, 5L, 3L}}) {
    TestPiece piece{.box = {{0}, {3}}, .indices = own, .strides = {1}, .memory = {0, 0, 0}};
    piece.memory = piece.Expected(step.shape);
    step.puts.push_back({piece});
  }
  std::vector<std::uint32_t> whole(6);
  Must(Stored(step).Get({{"a0", {{0}, {5}}, DType::kUint32, whole.data()},
                         {"a0", {{1}, {5}}, DType::kUint32, &whole[1]}}));
  EXPECT_THAT(whole, testing::ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST(Lists, MistakesAreNamed) {
  const auto schema =
      Must(Schema::Of({.arrays = {{"t", DType::kInt32, {9, 2}}}, .consumers = {{"all"}}}));
  const std::vector<std::int32_t> values(8);
  const auto put = [&](const std::vector<std::int64_t>& indices, Box box, std::uint32_t axis = 0) {
    return ContentsOf(*schema, 0,
                      {{"t",
                        std::move(box),
                        DType::kInt32,
                        values.data(),
                        {},
                        Must(IndexList::Of(indices)),
                        axis}});
  };
  constexpr Code kInvalid = Code::kInvalidArgument;
  EXPECT_TRUE(FailsWith(put({1, 9}, {{0, 0}, {2, 2}}), kInvalid, "has the index 9"));
  EXPECT_TRUE(FailsWith(put({1, 2}, {{0, 0}, {2, 2}}, 1), kInvalid, "axis 1 has the index 2"));
  EXPECT_TRUE(FailsWith(put({1, 2}, {{0, 0}, {3, 2}}), kInvalid, "has 2 entries"));
  EXPECT_TRUE(FailsWith(put({1, 2}, {{1, 0}, {2, 2}}), kInvalid, "must be 0:2 along axis 0"));
  EXPECT_TRUE(FailsWith(put({1, 2}, {{0, 1}, {2, 2}}), kInvalid, "is outside"));
  EXPECT_TRUE(FailsWith(put({1, 2}, {{0}, {2}}), kInvalid, "the piece has 1 axes"));
  EXPECT_TRUE(FailsWith(put({1, 2}, {{0, 0}, {2, 2}}, 2), kInvalid, "has no axis 2"));
  EXPECT_TRUE(FailsWith(put({4, 1, 4}, {{0, 0}, {3, 2}}), Code::kOverlap, "index 4 twice"));
  EXPECT_TRUE(FailsWith(IndexList::Of(std::vector{3L, -2L}), kInvalid, "entry 1"));
  EXPECT_TRUE(FailsWith(IndexList::Of({}, 0), kInvalid, "1 to 8 axes"));
}

TEST(KnownCut, KeepsItsPlansWithinTheLimit) {
  KnownCut known(
      Must(Schema::Of({.arrays = {{"a", DType::kUint8, {1}}}, .consumers = {{"g", 1}}})));
  for (std::uint64_t get = 0; get < 10; ++get) {
    known.Keep({get}, std::make_shared<const Routes>(Routes{.bytes = 100 * kMiB}));
    EXPECT_NE(known.Find({get}), nullptr);
    EXPECT_LE(known.plan_bytes, KnownCuts::kMostBytes);
  }
}

}  // namespace
}  // namespace sluice::client
