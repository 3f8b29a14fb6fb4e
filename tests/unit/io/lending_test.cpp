#include "io/lending.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <array>
#include <csignal>
#include <thread>

#include "unit/io/recorder.h"

namespace sluice::io {
namespace {

class LendingTest : public testing::Test {
 protected:
  LendingTest() {
    std::array<int, 2> ends{};
    Check(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0, "a socket pair");
    near_ = Descriptor(ends[0]);
    far_ = Descriptor(ends[1]);
  }

  std::size_t Lend(ByteView memory) {
    Segments segments;
    segments.Add(memory, true);
    return SendSome(near_, segments, nullptr, pipe_);
  }
  Bytes Received() {
    Bytes received(memory_.size());
    received.resize(std::max<ssize_t>(recv(far_.get(), received.data(), received.size(), 0), 0));
    return received;
  }
  static bool SigpipeIn(const std::function<int(sigset_t*)>& look) {
    sigset_t signals;
    return look(&signals) == 0 && sigismember(&signals, SIGPIPE) == 1;
  }
  static bool SigpipeBlocked() {
    return SigpipeIn([](sigset_t* mask) { return pthread_sigmask(SIG_BLOCK, nullptr, mask); });
  }

  Descriptor near_;
  Descriptor far_;
  Pipe pipe_;
  Bytes memory_ = Pattern(128 * kKiB);
};

TEST_F(LendingTest, OnlyWhatIsLendableIsReadLate) {
  ASSERT_EQ(Lend(memory_), memory_.size());
  memory_[100'000] ^= std::byte{1};
  EXPECT_EQ(Received(), memory_);

  const Bytes sent = memory_;
  Segments copied;
  copied.Add(memory_);
  ASSERT_EQ(SendSome(near_, copied, nullptr, pipe_), memory_.size());
  memory_[100'000] ^= std::byte{1};
  EXPECT_EQ(Received(), sent);
}

TEST_F(LendingTest, WhatAFullSocketRefusedDoesNotGoWithTheNextLoan) {
  const Bytes too_much(16 * kMiB, std::byte{1});
  const std::size_t sent = Lend(too_much);
  ASSERT_LT(sent, too_much.size());
  std::size_t received = 0;
  while (const std::size_t more = Received().size()) received += more;
  EXPECT_EQ(received, sent);

  ASSERT_EQ(Lend(memory_), memory_.size());
  EXPECT_EQ(Received(), memory_);
}

TEST_F(LendingTest, WithNoDescriptorLeftForAPipeItCopies) {
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{0, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  const std::size_t sent = Lend(memory_);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
  EXPECT_EQ(sent, memory_.size());
  EXPECT_EQ(Received(), memory_);
}

TEST_F(LendingTest, AClosedPeerRaisesNoSignalAndLeavesTheMaskAlone) {
  const auto usual = std::signal(SIGPIPE, SIG_DFL);
  far_ = Descriptor();
  EXPECT_EQ(Lend(memory_), 0);
  EXPECT_FALSE(SigpipeBlocked());
  EXPECT_EQ(std::signal(SIGPIPE, usual), SIG_DFL);
}

TEST_F(LendingTest, AProgramThatBlocksSigpipeKeepsItsOwnAndGetsNoOther) {
  far_ = Descriptor();
  std::jthread([&] {
    sigset_t sigpipe;
    sigemptyset(&sigpipe);
    sigaddset(&sigpipe, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &sigpipe, nullptr);
    EXPECT_EQ(Lend(memory_), 0);
    EXPECT_FALSE(SigpipeIn(sigpending));

    ASSERT_EQ(raise(SIGPIPE), 0);
    EXPECT_EQ(Lend(memory_), 0);
    EXPECT_TRUE(SigpipeIn(sigpending));
    EXPECT_TRUE(SigpipeBlocked());
  }).join();
}

}  // namespace
}  // namespace sluice::io
