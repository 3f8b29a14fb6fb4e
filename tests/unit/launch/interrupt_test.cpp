// Which signals ask a command to stop, and which one ends it.
#include "launch/interrupt.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <thread>

namespace sluice::launch {
namespace {

constexpr int kCleanedUp = 7;

[[noreturn]] void BeSignalledTwice(int first, Duration gap, int second) {
  CatchInterrupts();
  std::raise(first);
  std::this_thread::sleep_for(gap);
  CatchInterrupts();
  std::raise(second);
  std::_Exit(Interrupted() ? kCleanedUp : 0);
}

TEST(InterruptDeathTest, ASecondCtrlCEndsTheProcess) {
  EXPECT_EXIT(BeSignalledTwice(SIGINT, 500ms, SIGINT), testing::KilledBySignal(SIGINT), "");
}

TEST(InterruptDeathTest, AWrappersEchoOfTheFirstDoesNot) {
  EXPECT_EXIT(BeSignalledTwice(SIGINT, 0ms, SIGINT), testing::ExitedWithCode(kCleanedUp), "");
}

TEST(InterruptDeathTest, NorDoOtherSignals) {
  EXPECT_EXIT(BeSignalledTwice(SIGINT, 500ms, SIGTERM), testing::ExitedWithCode(kCleanedUp), "");
  EXPECT_EXIT(BeSignalledTwice(SIGHUP, 500ms, SIGINT), testing::ExitedWithCode(kCleanedUp), "");
}

TEST(InterruptDeathTest, ACallThatBlocksJustAfterTheSignalIsBrokenOffToo) {
  const auto block_afterwards = [] {
    CatchInterrupts();
    std::raise(SIGTERM);
    ::pause();
    std::_Exit(kCleanedUp);
  };
  EXPECT_EXIT(block_afterwards(), testing::ExitedWithCode(kCleanedUp), "");
}

}  // namespace
}  // namespace sluice::launch
