// Arrays that have the same values in every step.
#include <numeric>
#include <random>

#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

constexpr std::uint64_t kGridRows = 12;
constexpr double kDryCell = -1;

// A grid, a fixed number that all ranks put, and a field. Narrow ones travel as parcels.
Declaration GridStep(Rank ranks, std::uint64_t columns) {
  return {{{.name = "grid",
            .dtype = DType::kFloat64,
            .shape = {kGridRows, columns},
            .fill = FillValue(kDryCell),
            .fixed = true},
           {.name = "depth", .dtype = DType::kFloat64, .shape = {}, .shared = true, .fixed = true},
           {.name = "field", .dtype = DType::kFloat64, .shape = {ranks}}},
          ranks,
          {{kGroup, 1}},
          kNever};
}

// Its last row is land.
std::vector<double> GridOf(double edition, std::uint64_t columns) {
  std::vector<double> grid(kGridRows * columns, kDryCell);
  std::iota(grid.begin(), grid.end() - static_cast<std::ptrdiff_t>(columns), edition);
  return grid;
}

class FixedArrays : public FlowTest {
 protected:
  void SetUp() override {
    Start({.nodes = 3});
    client_.emplace(Connect());
  }

  void Begin(std::uint32_t seed) {
    random_.seed(seed);
    stream_ = "grid" + std::to_string(seed);
    columns_ = seed % 2 == 0 ? 3 : 1000;
  }
  std::uint32_t Below(std::uint32_t end) { return random_() % end; }

  void OpenWriters(Rank ranks) {
    for (const Writer& writer : writers_) std::ignore = writer.Detach(kPatience);
    writers_.clear();
    for (Rank rank = 0; rank < ranks; ++rank)
      writers_.push_back(Must(client_->OpenWriter(stream_, rank, kPatience)));
    way_ = Below(3);
  }

  // The rank's rows of the grid, as boxes, as a list of rows or as a list of cells.
  std::vector<Source> PartOf(const std::vector<double>& grid, Rank rank, bool leaves_land) {
    std::vector<Source> pieces;
    std::vector<std::int64_t> listed(way_ == 1 ? kGridRows : grid.size(), IndexList::kSkip);
    for (std::uint64_t row = rank; row < kGridRows - (leaves_land ? 1 : 0);
         row += writers_.size()) {
      pieces.push_back({"grid", {{row, 0}, {1, columns_}}, DType::kFloat64, &grid[row * columns_]});
      const std::uint64_t width = listed.size() / kGridRows;
      std::iota(&listed[row * width], &listed[row * width] + width, row * width);
    }
    if (way_ == 0) return pieces;
    const Box box = way_ == 1 ? Box{{0, 0}, {kGridRows, columns_}} : Box{{0}, {grid.size()}};
    return {{"grid", box, DType::kFloat64, grid.data(), {}, Must(IndexList::Of(listed, way_))}};
  }

  // Each rank makes its calls in a way of its own. Gives the first error.
  Status PutStep(Step step, std::optional<double> edition) {
    const Declaration declaration = GridStep(writers_.size(), columns_);
    for (Rank rank = 0; rank < writers_.size(); ++rank) {
      const Writer& writer = writers_[rank];
      std::vector<double> grid = GridOf(edition.value_or(0), columns_);
      const double depth = 5000;
      const auto value = static_cast<double>(step);
      std::vector<Source> pieces;
      if (edition) {
        pieces = PartOf(grid, rank, /*leaves_land=*/(way_ + columns_) % 2 == 0);
        pieces.push_back({"depth", {}, DType::kFloat64, &depth});
      }
      const Source field{"field", {{rank}, {1}}, DType::kFloat64, &value};
      if (drafts_ && Below(2) == 0) {
        const Draft draft = writer.Begin(step, declaration);
        pieces.push_back(field);
        for (const Source& piece : pieces) Must(draft.Add({&piece, 1}));
        Must(draft.Seal(kPatience));
        continue;
      }
      if (Below(2) == 0) {
        Status put = writer.Put(step, declaration, std::exchange(pieces, {}), {false, kPatience});
        if (!put) return put;
        std::ranges::fill(grid, 0);
      }
      pieces.push_back(field);
      const PutOptions options{true, kPatience, Below(2) * kMiB};
      const auto seal = [&] {
        return rank > 0 && Below(2) == 0
                   ? writer.StartPut(step, pieces, options).Wait()
                   : writer.StartPut(step, declaration, pieces, options).Wait();
      };
      if (Status sealed = seal(); !sealed) return sealed;
      if (Below(3) == 0) Must(seal());
    }
    return {};
  }

  void ExpectGrid(Step step, double edition) {
    const OpenStep open = Must(Must(client_->OpenObserver(stream_)).Open(step, kPatience));
    std::vector<double> grid(kGridRows * columns_);
    double depth = 0;
    const std::vector<Target> pieces{
        {"grid", {{0, 0}, {kGridRows, columns_}}, DType::kFloat64, grid.data()},
        {"depth", {}, DType::kFloat64, &depth}};
    Must(open.Get(pieces, kPatience));
    EXPECT_TRUE(grid == GridOf(edition, columns_)) << "step " << step;
    EXPECT_EQ(depth, 5000);
  }

  static void ExpectConflict(const Status& put, const std::string& words) {
    ASSERT_FALSE(put);
    EXPECT_EQ(put.error().code, Code::kConflict);
    EXPECT_THAT(put.error().message, testing::HasSubstr(words));
  }

  std::optional<Client> client_;
  std::string stream_;
  std::vector<Writer> writers_;
  std::mt19937 random_;
  std::uint64_t columns_ = 0;
  std::uint32_t way_ = 0;
  bool drafts_ = false;
};

TEST_F(FixedArrays, EveryStepHasThoseOfItsAttemptHoweverTheyAreCut) {
  drafts_ = true;
  for (std::uint32_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    Begin(seed);
    std::vector<double> editions;  // By step.
    double edition = 0;
    for (int leg = 0; leg < 5; ++leg) {
      if (leg > 0 && Below(2) == 0) {
        editions.resize(Below(editions.size() + 1));
        Must(client_->Rewind(stream_, editions.size(), kPatience));
        edition += Below(2);
      }
      OpenWriters(1 + Below(4));
      for (std::uint32_t each = 0, steps = 1 + Below(3); each < steps; ++each) {
        const bool gives = each == 0 || Below(3) == 0;
        Must(PutStep(editions.size(), gives ? std::optional(edition) : std::nullopt));
        editions.push_back(edition);
      }
    }
    for (Step step = 0; step < editions.size(); ++step) ExpectGrid(step, editions[step]);
  }
}

TEST_F(FixedArrays, OtherValuesOrNoneAreRefused) {
  for (std::uint32_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    Begin(seed);
    OpenWriters(1 + Below(3));
    Must(PutStep(0, 0));
    ExpectConflict(PutStep(1, 1), "this writer has put other values");
    Must(PutStep(1, std::nullopt));
    ExpectGrid(1, 0);
    OpenWriters(1 + Below(3));
    ExpectConflict(PutStep(2, 1), "need a rewind");
    Must(client_->Rewind(stream_, 2, kPatience));
    OpenWriters(1 + Below(3));
    ExpectConflict(PutStep(2, std::nullopt), "every new writer must put");
  }
}

TEST_F(FixedArrays, ARefusedPutLeavesNothingForLaterSteps) {
  Begin(0);
  OpenWriters(1);
  Must(PutStep(0, 0));
  OpenWriters(1);
  const std::vector<double> wrong = GridOf(1, columns_);
  const Source whole{"grid", {{0, 0}, {kGridRows, columns_}}, DType::kFloat64, wrong.data()};
  ExpectConflict(writers_[0].Put(1, GridStep(1, columns_), {&whole, 1}), "need a rewind");
  Must(PutStep(1, 0));
  Must(PutStep(2, std::nullopt));
  ExpectGrid(2, 0);
  ExpectConflict(writers_[0].Put(3, GridStep(1, columns_ + 1), {}), "declares other fixed arrays");
}

}  // namespace
}  // namespace sluice::test
