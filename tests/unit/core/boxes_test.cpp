// Packed layouts: what readers are told of them, and what repeating their boxes costs.
#include <gtest/gtest.h>

#include "core/records/metadata.h"
#include "core/steps/plans.h"
#include "geometry/box.h"
#include "scenarios/rig.h"
#include "sim/fakes/rng.h"

namespace sluice::test {
namespace {

using core::Layout;

Declaration ArraysOf(std::size_t arrays, std::uint64_t cells, Rank ranks, char prefix = 'a') {
  Declaration declaration{.participants = ranks, .consumers = {{"analysis", 1}}};
  for (std::size_t array = 0; array < arrays; ++array) {
    declaration.arrays.push_back({fmt::format("{}{}", prefix, array),
                                  array % 5 == 4 ? DType::kUint16 : DType::kUint8,
                                  {2, cells}});
  }
  return declaration;
}

void Add(Layout& layout, std::uint32_t array, const std::vector<Box>& boxes) {
  for (const Box& box : boxes) core::Append(layout, array, array % 5 == 4 ? 2 : 1, box);
}

core::Outcome Put(Rig& rig, Step step, Rank rank, const Layout& layout, bool seal = true) {
  core::Commit commit = rig.Store("sst", {step, rank, 0, core::BytesOf(layout), seal});
  commit.layout = core::Pack(layout);
  return rig.Apply("sst", commit);
}

// By array and corner: where each box of each array starts in its put.
using Offsets = std::map<std::pair<std::uint32_t, Dims>, std::uint64_t>;
void Note(const core::Patch& patch, Offsets& offsets) {
  for (std::uint32_t array = 0; array < patch.arrays; ++array) {
    offsets[{patch.first_array + array, patch.box.start}] =
        patch.offset + array * patch.array_bytes();
  }
}

// Each array's cells go to the ranks by one of three decompositions, in runs of random length.
class AnyCut {
 public:
  static constexpr std::uint64_t kCells = 24;
  static constexpr Rank kRanks = 3;

  explicit AnyCut(sim::Rng& rng) {
    for (auto& boxes : boxes_) {
      const std::uint64_t longest = rng.OneOf({2, 8, 24});
      for (std::uint64_t cell = 0, run = 0; cell < kCells; cell += run) {
        run = std::min(rng.Between(1, longest), kCells - cell);
        boxes[rng.Below(kRanks)].push_back({{0, cell}, {2, run}});
      }
    }
    for (std::size_t arrays = rng.Between(1, 120); kinds_.size() < arrays;) {
      kinds_.push_back(kinds_.empty() || rng.Percent(70) ? rng.Below(3) : kinds_.back());
    }
  }

  [[nodiscard]] std::uint32_t arrays() const { return kinds_.size(); }
  [[nodiscard]] Layout Of(Rank rank, std::uint32_t first, std::uint32_t end) const {
    Layout layout;
    for (; first < std::min(end, arrays()); ++first)
      Add(layout, first, boxes_[kinds_[first]][rank]);
    return layout;
  }

 private:
  std::array<std::array<std::vector<Box>, kRanks>, 3> boxes_;
  std::vector<std::size_t> kinds_;
};

TEST(PackedLayouts, GiveReadersEveryBoxAtItsOffset) {
  sim::Rng rng(1);
  for (int trial = 0; trial < 200 && !HasFailure(); ++trial) {
    const AnyCut cut(rng);
    Rig rig;
    rig.Apply("sst", DeclareOf(0, ArraysOf(cut.arrays(), AnyCut::kCells, AnyCut::kRanks)));
    Offsets expected;
    const auto at_once = rng.OneOf<std::uint32_t>({1, 7, 1000});
    for (Rank rank = 0; rank < AnyCut::kRanks; ++rank) {
      for (std::uint32_t first = 0; first < cut.arrays(); first += at_once) {
        const Layout layout = cut.Of(rank, first, first + at_once);
        for (const core::Patch& patch : layout) Note(patch, expected);
        if (layout.empty()) continue;
        ASSERT_FALSE(Put(rig, 0, rank, layout, false).error);
      }
    }
    core::Ledger restored;
    ASSERT_TRUE(restored.Restore(rig.ledger().Snapshot()).value_or(false));
    Layout wanted;
    for (std::uint32_t array = 0; array < cut.arrays(); ++array) {
      Add(wanted, array, {{{0, 0}, {2, AnyCut::kCells}}});
    }
    Offsets found;
    const core::StagedStep& staged = restored.state().steps.begin()->second;
    for (const auto& match : core::PlanFor(staged, wanted).matches) Note(match.stored, found);
    EXPECT_EQ(found, expected);

    // Any one cell more overlaps.
    Layout extra;
    Add(extra, rng.Below(cut.arrays()), {{{1, rng.Below(AnyCut::kCells)}, {1, 1}}});
    const Code code = Put(rig, 0, 0, extra).error.value_or(Error{}).code;
    EXPECT_TRUE(code == Code::kOverlap || code == Code::kConflict);
  }
}

TEST(PackedLayouts, MayNotOverlapThemselves) {
  Rig rig;
  rig.Apply("sst", DeclareOf(0, ArraysOf(1, 100, 1)));
  Layout layout;
  Add(layout, 0, {{{0, 0}, {2, 3}}, {{0, 10}, {1, 5}}, {{1, 2}, {1, 2}}});
  const Error error = Put(rig, 0, 0, layout).error.value_or(Error{});
  EXPECT_EQ(error.code, Code::kOverlap);
  EXPECT_NE(error.message.find("[1:2, 2:3]"), std::string::npos) << error.message;
}

class RepeatedBoxes : public testing::Test {
 protected:
  static constexpr std::uint64_t kBoxes = 1000;
  static constexpr std::uint32_t kArrays = 100;

  // Arrays take turns between two lists.
  static Layout LayoutOf(std::uint32_t first, std::uint32_t end) {
    Layout layout;
    for (; first < end; ++first) {
      for (std::uint64_t box = 0; box < kBoxes; ++box) {
        Add(layout, first, {{{0, 2 * box + first % 2}, {2, 1}}});
      }
    }
    return layout;
  }

  // Under 5 bytes for each box of each array. One that is held by itself takes about 100.
  void ExpectHeldOnce(std::uint64_t declarations = 1) {
    EXPECT_EQ(rig_.state().box_lists.size(), 2);
    EXPECT_LT(rig_.state().metadata_bytes, declarations * 5 * kBoxes * kArrays);
  }

  Rig rig_;
};

TEST_F(RepeatedBoxes, AreHeldOnceAcrossTheArraysOfAPut) {
  rig_.Apply("sst", DeclareOf(0, ArraysOf(kArrays, 2 * kBoxes, 1)));
  ASSERT_FALSE(Put(rig_, 0, 0, LayoutOf(0, kArrays)).error);
  ExpectHeldOnce();
}

TEST_F(RepeatedBoxes, AreHeldOnceAcrossPutsInAnyOrder) {
  rig_.Apply("sst", DeclareOf(0, ArraysOf(kArrays, 2 * kBoxes, 1)));
  for (std::uint32_t turn = 0; turn < kArrays; ++turn) {
    const std::uint32_t array = turn * 37 % kArrays;
    ASSERT_FALSE(Put(rig_, 0, 0, LayoutOf(array, array + 1), false).error);
  }
  ExpectHeldOnce();
}

TEST_F(RepeatedBoxes, AreHeldOnceWhenStepsAlternateBetweenSetsOfArrays) {
  for (Step step = 0; step < 9; ++step) {
    const std::uint32_t arrays = kArrays - step % 3;
    rig_.Apply("sst", DeclareOf(step, ArraysOf(arrays, 2 * kBoxes, 1, char('a' + step % 3))));
    ASSERT_FALSE(Put(rig_, step, 0, LayoutOf(0, arrays)).error);
  }
  ExpectHeldOnce(3);
}

}  // namespace
}  // namespace sluice::test
