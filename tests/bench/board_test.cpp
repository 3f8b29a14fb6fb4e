#include "harness/board.h"

#include <thread>

#include "support/results.h"

namespace sluice::bench {
namespace {

constexpr std::uint32_t kRanks = 40;  // More than one ring wakes by itself.

TEST(Board, NobodyPassesTheBarrierEarlyOrStaysBehind) {
  constexpr std::uint32_t kSteps = 1200;
  const Board board = test::Must(Board::Create({.steps = kSteps, .producers = kRanks}));
  std::vector<std::jthread> ranks;
  for (Nanos rank = 1; rank <= kRanks; ++rank) {
    ranks.emplace_back([&board, rank] {
      for (Step step = 0; step < kSteps; ++step) {
        board.Record(step, {.began = rank, .stall = rank, .read_bytes = 1});
        board.Adjust(kRefusals, 1);  // Rings the barrier's bell for another reason.
        board.Finish(Side::kProducers, step, 1);
        ASSERT_TRUE(board.AwaitLevel(kProduced, step + 1));
        ASSERT_EQ(board.RecordOf(step).read_bytes, kRanks);
      }
    });
  }
  ranks.clear();
  EXPECT_EQ(board.RecordOf(0).began, 1);
  EXPECT_EQ(board.RecordOf(0).stall, kRanks);
}

TEST(Board, TheFirstFailureEndsEveryWait) {
  const Board board = test::Must(Board::Create({.steps = 1, .producers = 1, .consumers = 1}));
  std::vector<std::jthread> ranks;
  for (std::uint32_t rank = 0; rank < kRanks; ++rank) {
    ranks.emplace_back([&] { EXPECT_FALSE(board.AwaitLevel(kConsumed, 1)); });
    ranks.emplace_back([&] { EXPECT_FALSE(board.Sleep(24h)); });
  }
  board.Fail("first");
  board.Fail("second");
  EXPECT_EQ(board.Failure(), "first");
}

}  // namespace
}  // namespace sluice::bench
