// Drawn histories of ranks with fixed arrays, whose calls are cut short at any moment, so that
// nobody knows which took effect. tests/bugs/puts has the same on real processes, with more calls.
#include <numeric>

#include "client/writing/put_buffer.h"
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class FixedPartsTest : public Backlog {
 protected:
  static constexpr Rank kRanks = 2;
  static constexpr Step kSteps = 5;
  static constexpr std::uint64_t kCells = 8;
  static constexpr std::string_view kArrays = "txuy";

  FixedPartsTest() {
    Start(3);
    Declaration declaration{.participants = kRanks, .consumers = groups_, .fill_timeout = 10min};
    calls_.resize(1 + Below(4));
    for (const char name : kArrays) {
      declaration.arrays.push_back({.name = {name},
                                    .dtype = DType::kUint32,
                                    .shape = {kCells},
                                    .fill = FillValue(std::uint32_t{0}),
                                    .fixed = IsFixed(name)});
      calls_[Below(calls_.size())] += name;
    }
    schema_ = client::Schema::Of(declaration).value();
    is_listed_ = Below(2) == 0;
    std::iota(cells_of_all_.begin(), cells_of_all_.end(), 1U);
  }

  static bool IsFixed(char name) { return name == 'x' || name == 'y'; }
  std::uint64_t Below(std::uint64_t end) { return world().rng().Below(end); }

  [[nodiscard]] const std::uint32_t* CellsOf(char name, Step step) const {
    return &cells_of_all_.at(kArrays.find(name) + (IsFixed(name) ? 0 : 4 * step));
  }
  [[nodiscard]] client::PutCall CallOf(Step step, Rank rank, std::size_t call) const {
    constexpr std::uint64_t kOwn = kCells / kRanks;
    client::PutCall put{step, schema_, {}, /*seal=*/call + 1 == calls_.size()};
    std::vector<std::int64_t> cells(kOwn);
    std::iota(cells.begin(), cells.end(), rank * kOwn);
    for (const char name : calls_[call]) {
      if (IsFixed(name) && step != begun_at_.at(rank)) continue;
      put.pieces.push_back({.array = {name},
                            .box = {{is_listed_ ? 0 : rank * kOwn}, {kOwn}},
                            .dtype = DType::kUint32,
                            .data = CellsOf(name, step) + rank * kOwn,
                            .list = is_listed_ ? Must(IndexList::Of(cells)) : IndexList()});
    }
    return put;
  }

  void CutShort(Rank rank, const client::PutCall& put) {
    const Call<void> call =
        user().Start(User::kPatience, &client::Session::Put, writers_.at(rank), put);
    world().RunFor(world().rng().Between(0ms, 3ms));
  }
  // A call that gives only fixed pieces need not be repeated, since the seal brings those.
  void PutCalls(Step step, Rank rank, std::size_t count) {
    for (std::size_t call = 0; call < count; ++call) {
      client::PutCall put = CallOf(step, rank, call);
      const bool is_cut_short = Below(3) == 0;
      if (is_cut_short) CutShort(rank, put);
      if (Below(3) == 0) put.buffer = std::make_shared<client::PutBuffer>(kKiB);
      if (is_cut_short && !put.seal && std::ranges::all_of(calls_[call], IsFixed)) continue;
      const Status made =
          user().Wait(user().Start(User::kPatience, &client::Session::Put, writers_.at(rank), put));
      const bool is_over = aborts_first_ && step == 0;
      ASSERT_TRUE(is_over ? FailsWith(made, Code::kAborted) : Ok(made))
          << "step " << step << ", rank " << rank << ", call " << call << " of "
          << testing::PrintToString(calls_);
    }
  }
  void OpenAt(Step step, Rank rank) {
    writers_.at(rank) = user().OpenWriter("s", rank, {.run = {"model"}});
    begun_at_.at(rank) = step;
  }
  // A second loss is covered only once the cluster has got over the first.
  void RebootOne() {
    const auto is_protected = [this] {
      return Must(user().Wait(user().Start(User::kPatience, &client::Session::Glance)))
          .is_protected;
    };
    for (int looks = 0; has_rebooted_ && !is_protected(); ++looks) {
      ASSERT_LT(looks, 600);
      world().RunFor(100ms);
    }
    has_rebooted_ = true;
    Reboot({static_cast<NodeId>(Below(3))});
  }
  void Restart(Step step, Rank rank) {
    const std::size_t made = Below(calls_.size());
    PutCalls(step, rank, made);
    CutShort(rank, CallOf(step, rank, made));
    if (Below(8) == 0) RebootOne();
    OpenAt(Below(step + 1), rank);
    for (Step earlier = begun_at_.at(rank); earlier < step; ++earlier)
      PutCalls(earlier, rank, calls_.size());
  }

  void ExpectStep(Step step) {
    const User::StepPtr open = Must(Open(step));
    for (const char name : kArrays) {
      std::vector<std::uint32_t> got(kCells);
      const std::vector<Target> whole{{{name}, {{0}, {kCells}}, DType::kUint32, got.data()}};
      Must(user().Wait(user().Start(User::kPatience, &client::Session::Get, open, whole)));
      EXPECT_THAT(got, testing::ElementsAreArray(CellsOf(name, step), kCells))
          << name << " in step " << step;
    }
  }

  std::shared_ptr<const client::Schema> schema_;
  std::vector<std::string> calls_;  // The arrays of each. The last seals.
  bool is_listed_ = false;
  bool has_rebooted_ = false;
  bool aborts_first_ = GetParam() % 2 == 0;
  std::array<std::uint32_t, 4 * kSteps + kCells> cells_of_all_{};
  std::array<User::WriterPtr, kRanks> writers_;
  std::array<Step, kRanks> begun_at_{};
};

INSTANTIATE_TEST_SUITE_P(Seeds, FixedPartsTest, testing::Range<std::uint64_t>(1, 41));

TEST_P(FixedPartsTest, EveryStepIsFinishedAndHasTheGrid) {
  for (Rank rank = 0; rank < kRanks; ++rank) OpenAt(0, rank);
  if (aborts_first_) {
    user().Administer("s", wire::Declare{0, {{schema_->digest(), schema_->declaration()}}});
    user().Administer("s", wire::Abort{0});
  }
  for (Step step = 0; step < kSteps && !HasFailure(); ++step) {
    for (Rank rank = 0; rank < kRanks; ++rank) {
      while (Below(3) == 0) Restart(step, rank);
      for (std::uint64_t times = 1 + Below(2); times > 0; --times)
        PutCalls(step, rank, calls_.size());
    }
  }
  for (Step step = aborts_first_ ? 1 : 0; step < kSteps && !HasFailure(); ++step) ExpectStep(step);
  for (const User::WriterPtr& writer : writers_) user().Close(writer);
}

}  // namespace
}  // namespace sluice::sim
