#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "io/event_loop.h"

namespace sluice::io {
namespace {

class NeighboursTest : public testing::Test {
 protected:
  std::unique_ptr<Neighbours> Meet(const std::string& suffix = "") {
    return loop_->Meet(name_ + suffix, 4096, [this] { ++rings_; });
  }
  [[nodiscard]] std::filesystem::path File() const {
    for (const auto& entry : std::filesystem::directory_iterator("/dev/shm")) {
      if (entry.path().native().ends_with(name_)) return entry;
    }
    return {};
  }
  // For a child process, which leaves its thread in the memory, rings, and spins.
  [[noreturn]] void SpinBeside(Neighbours::Bell bell) {
    const auto loop = EventLoop::Create().value();
    const auto own = loop->Meet(name_, 4096, [] {});
    ThreadIn(*own) = own->own_thread();
    while (true) own->Ring(bell);
  }
  static std::atomic_ref<Neighbours::Thread> ThreadIn(Neighbours& neighbours) {
    return std::atomic_ref(*reinterpret_cast<Neighbours::Thread*>(neighbours.memory().data()));
  }
  bool ComesToBe(Neighbours& watcher, Sighting::State state) {
    const Instant deadline = loop_->Now() + 60s;
    while (watcher.Sight(ThreadIn(watcher)).state != state) {
      if (loop_->Now() > deadline) return false;
      loop_->RunOnce(1ms);
    }
    return true;
  }
  void ExpectToSightItsFates(Neighbours& watcher, pid_t child) {
    EXPECT_TRUE(ComesToBe(watcher, Sighting::State::kRunnable));
    kill(child, SIGSTOP);
    EXPECT_TRUE(ComesToBe(watcher, Sighting::State::kHalted));
    kill(child, SIGCONT);
    EXPECT_TRUE(ComesToBe(watcher, Sighting::State::kRunnable));
    kill(child, SIGKILL);
    EXPECT_TRUE(ComesToBe(watcher, Sighting::State::kHalted));
  }
  [[nodiscard]] bool HasAFile() const { return !File().empty(); }

  std::unique_ptr<EventLoop> loop_ = EventLoop::Create().value();
  std::string name_ = fmt::format("test-{:x}", loop_->Random());
  int rings_ = 0;
};

TEST_F(NeighboursTest, ThoseOfOneNameShareMemory) {
  const auto first = Meet();
  const auto second = Meet();
  const auto stranger = Meet("-other");
  first->memory()[7] = std::byte{1};
  EXPECT_EQ(second->memory()[7], std::byte{1});
  EXPECT_EQ(stranger->memory()[7], std::byte{0});
}

TEST_F(NeighboursTest, AMuchUsedRingKeepsItsBytes) {
  constexpr std::size_t kBytes = 8 * kMiB + 100;
  auto writer = loop_->Meet(name_, kBytes, [] {});
  const auto reader = loop_->Meet(name_, kBytes, [] {});
  constexpr std::size_t kParcelBytes = 100'000;
  Bytes expected(kBytes);
  for (std::size_t at = 0; at + kParcelBytes <= kBytes; at += kParcelBytes) {
    writer->NoteTaken(at, kParcelBytes);
    expected[at] = writer->memory()[at] = std::byte{1};
  }
  writer.reset();
  EXPECT_TRUE(std::ranges::equal(reader->memory(), expected));
}

TEST_F(NeighboursTest, ABellReachesItsOwnerAndNeverBlocks) {
  const auto first = Meet();
  const auto second = Meet();
  for (int ring = 0; ring < 10'000; ++ring) first->Ring(second->own_bell());
  while (rings_ == 0) loop_->RunOnce(1s);
  EXPECT_LT(rings_, 10'000);
}

TEST_F(NeighboursTest, TheySeeWhetherAThreadWantsACore) {
  const auto watcher = Meet();
  EXPECT_EQ(watcher->Sight(0).state, Sighting::State::kUnknown);
  EXPECT_EQ(watcher->Sight(watcher->own_thread()).state, Sighting::State::kRunnable);
  std::atomic_flag woken;
  std::thread sleeper([&] {
    ThreadIn(*watcher) = watcher->own_thread();
    woken.wait(false);
  });
  EXPECT_TRUE(ComesToBe(*watcher, Sighting::State::kBlocked));
  woken.test_and_set();
  woken.notify_one();
  sleeper.join();
  EXPECT_TRUE(ComesToBe(*watcher, Sighting::State::kHalted));
}

TEST_F(NeighboursTest, TheySeeAProcessStopAndDie) {
  const auto watcher = Meet();
  const pid_t child = fork();
  if (child == 0) SpinBeside(watcher->own_bell());
  ExpectToSightItsFates(*watcher, child);
  waitpid(child, nullptr, 0);
  EXPECT_EQ(watcher->Sight(ThreadIn(*watcher)).state, Sighting::State::kHalted);
}

TEST_F(NeighboursTest, TheySeeOneThatRingsFromAnotherPidNamespace) {
  const auto watcher = Meet();
  pid_t child = -1;
  // A thread of its own, since all of that thread's later children go to the namespace.
  std::thread([&] {
    if (unshare(CLONE_NEWPID) == 0) child = fork();
    if (child == 0) SpinBeside(watcher->own_bell());
  }).join();
  if (child < 0) GTEST_SKIP() << "it needs root";
  ExpectToSightItsFates(*watcher, child);
  waitpid(child, nullptr, 0);
  EXPECT_EQ(watcher->Sight(ThreadIn(*watcher)).state, Sighting::State::kHalted);
}

TEST_F(NeighboursTest, TheLastToLeaveRemovesTheFile) {
  auto first = Meet();
  auto second = Meet();
  first.reset();
  EXPECT_TRUE(HasAFile());
  second.reset();
  EXPECT_FALSE(HasAFile());
}

TEST_F(NeighboursTest, TheirMemoryOutlastsTheFilesContents) {
  const auto first = Meet();
  first->memory()[7] = std::byte{1};
  std::filesystem::resize_file(File(), 0);
  EXPECT_EQ(first->memory()[7], std::byte{1});
  const auto second = Meet();
  second->memory()[7] = std::byte{2};
  EXPECT_EQ(Meet()->memory()[7], std::byte{2});
}

TEST_F(NeighboursTest, TheyPassOverWhatKilledOnesLeftInTheFile) {
  auto killed = Meet();
  const std::filesystem::path file = File();
  std::stringstream left;
  left << std::ifstream(file).rdbuf();
  killed->memory()[7] = std::byte{1};
  killed.reset();
  std::ofstream(file) << left.str();

  const auto first = Meet();
  EXPECT_EQ(first->memory()[7], std::byte{0});
  first->memory()[7] = std::byte{2};
  EXPECT_EQ(Meet()->memory()[7], std::byte{2});
}

TEST_F(NeighboursTest, OneWhoCannotShareHasMemoryOfItsOwn) {
  const auto first = Meet("/no/such/folder");
  const auto second = Meet("/no/such/folder");
  first->memory()[7] = std::byte{1};
  EXPECT_EQ(second->memory()[7], std::byte{0});
}

}  // namespace
}  // namespace sluice::io
