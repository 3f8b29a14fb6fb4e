#include "node/upkeep/rebuilt_copies.h"

#include <gtest/gtest.h>

#include <numeric>

#include "packing/packed_fragment.h"
#include "sim/fakes/world.h"

namespace sluice::node {
namespace {

constexpr std::uint32_t kLength = 64 * kKiB;

// Every fragment is the same one, whose words count up from 0.
class RebuiltCopiesTest : public testing::Test {
 protected:
  RebuiltCopiesTest() {
    std::vector<std::uint32_t> words(64 * kKiB);
    std::iota(words.begin(), words.end(), 0);
    const ByteView raw = std::as_bytes(std::span(words));
    const packing::Stretch stretch{{DType::kUint32, 128}, raw.size()};
    Bytes work(packing::kWorkBytes);
    EXPECT_GT(packing::PackFragment(raw, {&stretch, 1}, work, *body_), 0);
  }

  // Its answer goes to `answers_`: the word, or -1 for a refusal.
  void Ask(std::uint64_t put, std::int64_t word) {
    const FragmentId id{Generation{1}, PutId{put}, 0};
    copies_.Read({id, 1, {{0, kLength}, {1, kLength}}}, {id, {{{4 * word, 4}, 0, 4}}, {}, true},
                 [this](const io::ScratchPool::Lease& reply) {
                   std::int32_t value = -1;
                   if (reply) std::memcpy(&value, reply->data(), sizeof value);
                   answers_.push_back(value);
                 });
  }
  std::vector<int> Answers() { return std::exchange(answers_, {}); }

  sim::World world_{1};
  io::ScratchPool pool_{kMiB};
  io::ScratchPool::Lease body_ = pool_.TryTake(store::BodyBytes(kLength));
  std::vector<RebuiltCopies::OnBody> rebuilds_;
  std::vector<int> answers_;
  RebuiltCopies copies_{
      world_.Spawn("node").loop(),
      {[this](const auto&, auto done) { rebuilds_.push_back(std::move(done)); },
       std::bind_front(&io::ScratchPool::TryTake, &pool_), 2 * kLength + 4 * kKiB}};
};

TEST_F(RebuiltCopiesTest, OneRebuildServesAllReadersForAMoment) {
  Ask(1, 5);
  Ask(1, 60'000);
  Ask(1, 70'000);  // Past its end.
  ASSERT_EQ(rebuilds_.size(), 1);
  rebuilds_[0](body_);
  Ask(1, 300);
  EXPECT_EQ(Answers(), (std::vector{5, 60'000, -1, 300}));
  EXPECT_EQ(rebuilds_.size(), 1);

  world_.RunFor(1s);
  Ask(1, 5);
  EXPECT_EQ(rebuilds_.size(), 2);
}

TEST_F(RebuiltCopiesTest, OnlyFinishedCopiesMakeRoom) {
  for (const std::uint64_t put : {1, 2, 3}) Ask(put, 7);
  EXPECT_EQ(Answers(), std::vector{-1});
  rebuilds_.at(0)(body_);
  Ask(3, 8);
  ASSERT_EQ(rebuilds_.size(), 3);
  rebuilds_[2](body_);
  rebuilds_[1](nullptr);
  Ask(1, 9);
  EXPECT_EQ(Answers(), (std::vector{7, 8, -1}));
  EXPECT_EQ(rebuilds_.size(), 4);
}

TEST_F(RebuiltCopiesTest, ReadersAreSentAwayFromASlowRebuild) {
  Ask(1, 5);
  world_.RunFor(1s);
  Ask(1, 6);
  EXPECT_EQ(Answers(), (std::vector{-1, -1}));
  ASSERT_EQ(rebuilds_.size(), 1);
  rebuilds_[0](body_);
  Ask(1, 7);
  EXPECT_EQ(Answers(), std::vector{7});
}

}  // namespace
}  // namespace sluice::node
