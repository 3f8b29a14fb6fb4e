#include <gtest/gtest.h>

#include <filesystem>

#include "io/event_loop.h"

namespace sluice::io {
namespace {

class NeighboursTest : public testing::Test {
 protected:
  std::unique_ptr<Neighbours> Meet(const std::string& suffix = "") {
    return loop_->Meet(name_ + suffix, 4096, [this] { ++rings_; });
  }
  [[nodiscard]] bool HasAFile() const {
    return std::ranges::any_of(std::filesystem::directory_iterator("/dev/shm"),
                               [&](auto& entry) { return entry.path().native().ends_with(name_); });
  }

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

TEST_F(NeighboursTest, ABellReachesItsOwnerAndNeverBlocks) {
  const auto first = Meet();
  const auto second = Meet();
  for (int ring = 0; ring < 10'000; ++ring) first->Ring(second->own_bell());
  while (rings_ == 0) loop_->RunOnce(1s);
  EXPECT_LT(rings_, 10'000);
}

TEST_F(NeighboursTest, TheLastToLeaveRemovesTheFile) {
  auto first = Meet();
  auto second = Meet();
  first.reset();
  EXPECT_TRUE(HasAFile());
  second.reset();
  EXPECT_FALSE(HasAFile());
}

TEST_F(NeighboursTest, OneWhoCannotShareHasMemoryOfItsOwn) {
  const auto first = Meet("/no/such/folder");
  const auto second = Meet("/no/such/folder");
  first->memory()[7] = std::byte{1};
  EXPECT_EQ(second->memory()[7], std::byte{0});
}

}  // namespace
}  // namespace sluice::io
