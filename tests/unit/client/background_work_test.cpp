#include "client/waiting/background_work.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/effort.h"
#include "io/event_loop.h"

namespace sluice::client {
namespace {

constexpr std::uint64_t kMuch = std::uint64_t{1} << 30U;

class BackgroundWorkTest : public testing::Test {
 protected:
  using Thread = Result<std::thread::id>;
  struct Running {
    io::Coroutine<Thread> coroutine;
    std::optional<Thread> result{};
  };

  BackgroundWorkTest() { background.UseThread(); }

  std::unique_ptr<Running> Start(std::function<void()> work,
                                 std::optional<std::uint64_t> units = {}) {
    const auto noted = [work = std::move(work)]() -> Thread {
      work();
      return std::this_thread::get_id();
    };
    auto running = std::make_unique<Running>(Running{background.Run(noted, units)});
    running->coroutine.Start([&result = running->result](Thread ran) { result = std::move(ran); });
    return running;
  }
  Thread Await(const Running& running) {
    while (!running.result) loop->RunOnce(1s);
    return running.result.value();
  }

  std::unique_ptr<io::EventLoop> loop = io::EventLoop::Create().value();
  BackgroundWork background{*loop};
};

TEST_F(BackgroundWorkTest, OnlyLongWorkLeavesTheLoop) {
  EXPECT_EQ(Await(*Start([] { Exert(1000); })).value(), std::this_thread::get_id());
  EXPECT_NE(Await(*Start([] { Exert(kMuch); })).value(), std::this_thread::get_id());
}

TEST_F(BackgroundWorkTest, WorkThatGivesItsSizeBeginsOnce) {
  for (const std::uint64_t units : {std::uint64_t{1}, kMuch}) {
    int begun = 0;
    const auto work = [&] {
      ++begun;
      Exert(kMuch);
    };
    EXPECT_TRUE(Await(*Start(work, units)));
    EXPECT_EQ(begun, 1);
  }
}

TEST_F(BackgroundWorkTest, EndlessWorkHoldsUpNoShortWorkAndEndsWhenCancelled) {
  auto endless = Start([] {
    for (;;) Exert(1);
  });
  auto withdrawn = Start([] { FAIL(); }, kMuch);
  const auto next = Start([] { Exert(kMuch); });
  EXPECT_TRUE(Await(*Start([] {})));
  withdrawn.reset();
  loop->RunOnce(0s);
  EXPECT_FALSE(next->result);
  endless.reset();
  EXPECT_TRUE(Await(*next));
}

TEST_F(BackgroundWorkTest, WorkThatRunsOutOfMemoryFailsByItself) {
  for (const std::uint64_t units : {std::uint64_t{1}, kMuch}) {
    EXPECT_EQ(Await(*Start([] { throw std::bad_alloc(); }, units)).error().code, Code::kSystem);
  }
}

}  // namespace
}  // namespace sluice::client
