#include "node/gateway/sleepers.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/event_loop.h"

namespace sluice::node {
namespace {

io::Coroutine<bool> SleepOnce(Sleepers& sleepers) {
  auto woken = sleepers.Sleep("s", Instant::max());
  co_return co_await woken;
}

TEST(Sleepers, ACrowdGoesOnInOrderAndASliceEachTurn) {
  constexpr std::size_t kCrowd = 1000;
  constexpr std::size_t kSlowOnes = 5;  // The last.
  const auto loop = io::EventLoop::Create().value();
  Sleepers sleepers(*loop);
  std::deque<io::Coroutine<bool>> calls;
  std::size_t gone_on = 0;
  for (std::size_t place = 0; place < kCrowd; ++place) {
    calls.emplace_back(SleepOnce(sleepers)).Start([&, place](bool) {
      EXPECT_EQ(gone_on++, place);
      if (place >= kCrowd - kSlowOnes) std::this_thread::sleep_for(io::kTimeSlice);
    });
  }
  sleepers.Wake("s");
  EXPECT_GT(gone_on, 0);
  EXPECT_LT(gone_on, kCrowd / 2);
  std::size_t turns = 0;
  for (; gone_on < kCrowd; ++turns) loop->RunOnce(1s);
  EXPECT_GE(turns, kSlowOnes);
}

}  // namespace
}  // namespace sluice::node
