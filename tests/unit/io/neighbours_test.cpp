#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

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
