// Seeded histories of a group whose size changes by declarations, subscriptions and rewinds, while
// jobs of every size go on calling.
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "core/steps/group_ranks.h"
#include "unit/core/followed.h"

namespace sluice::test {
namespace {

constexpr std::uint32_t kMostRanks = 3;

class GroupHistories : public testing::TestWithParam<std::uint32_t> {
 protected:
  GroupHistories() : random_(GetParam()) {}

  std::uint32_t Below(std::size_t end) { return static_cast<std::uint32_t>(random_() % end); }

  // Another group keeps some steps, so that they are freed out of order.
  void Put() {
    ocean_.declaration.consumers = {{"slow", 1}};
    if (declared_ != 0) ocean_.declaration.consumers.push_back({"g", declared_});
    ASSERT_TRUE(ocean_.Puts(end_, end_ + 1));
    if (declared_ != 0) sizes_.insert(declared_);
    if (declared_ != 0 || subscribed_) owed_[end_] = {};
    if (Below(2) == 0) ocean_.Must(core::Release{.step = end_, .consumer = {"slow", 0}});
    ++end_;
  }

  void Subscribe(std::uint32_t ranks) {
    if (ocean_.Refusal(core::Subscribe{"g", {.ranks = ranks}, ocean_.now()})) return;
    sizes_.insert(ranks);
    subscribed_ = true;
  }

  void Rewind(Step first) {
    owed_.erase(owed_.lower_bound(first), owed_.end());
    ocean_.Must(core::Rewind{first, Token{ocean_.now()}});
    end_ = first;
  }

  // A reader that states no size has the only one that the group has had.
  void Release(Step step, Rank rank, std::uint32_t ranks) {
    const bool states = Below(4) != 0 || !sizes_.contains(ranks);
    const bool counted = HasReleased(step, rank);
    if (ocean_.Refusal(
            core::Release{.step = step, .consumer = {"g", rank}, .ranks = states ? ranks : 0})) {
      return;
    }
    if (!owed_.contains(step) || counted || !HasReleased(step, rank)) return;
    EXPECT_TRUE(states || sizes_.size() == 1) << "a release of no size counts for step " << step;
    owed_.at(step)[ranks].insert(rank);
  }

  [[nodiscard]] const core::RankSet* ReleasesOf(Step step) const {
    const core::StagedStep* const staged = rig_.Find(ocean_.name, step);
    const auto place = staged != nullptr ? core::FindGroup(*staged, "g") : std::nullopt;
    return place ? &staged->holders.groups[*place].released : nullptr;
  }

  [[nodiscard]] bool HasReleased(Step step, Rank rank) const {
    const core::RankSet* const released = ReleasesOf(step);
    return released == nullptr || released->full() ||
           (rank < released->members.size() && released->Has(rank));
  }

  void CheckFinishedSteps() {
    std::erase_if(owed_, [&](const auto& entry) {
      const auto& [step, by_size] = entry;
      const core::RankSet* const released = ReleasesOf(step);
      if (released != nullptr && !released->full()) return false;
      const auto is_whole = [](const auto& job) { return job.second.size() == job.first; };
      EXPECT_TRUE(std::ranges::any_of(by_size, is_whole)) << "no job has read all of step " << step;
      ++finished_;
      return true;
    });
  }

  // The model and the group agree on a size, and one job of that size reads all that is left.
  void Finish(std::uint32_t ranks) {
    declared_ = ranks;
    Put();
    if (subscribed_) ocean_.Subscribe("g", {.ranks = ranks});
    for (Rank rank = 0; rank < ranks; ++rank) {
      ocean_.Must(core::Resume{.consumer = {"g", rank}, .ranks = ranks});
      for (const Step step : ocean_.ReadAll({"g", rank}, ranks)) owed_[step][ranks].insert(rank);
    }
    CheckFinishedSteps();
    EXPECT_TRUE(owed_.empty()) << "a whole job of the present size cannot finish the backlog";
  }

  void Turn() {
    const std::vector<Step> live = ocean_.Live();
    const std::uint32_t ranks = 1 + Below(kMostRanks);
    const Rank rank = Below(ranks);
    const std::uint32_t what = Below(100);
    if (live.empty() || (what < 15 && live.size() < 6)) return Put();
    const Step step = live[Below(live.size())];
    if (what == 15 || what == 16) {
      declared_ = subscribed_ && Below(2) == 0 ? 0 : ranks;
    } else if (what == 17 && GetParam() % 2 == 0) {
      Subscribe(ranks);
    } else if (what == 18) {
      Rewind(step);
    } else if (what == 19 && Below(4) == 0) {
      Finish(ranks);
    } else if (what < 30) {
      ocean_.Must(core::Resume{.consumer = {"g", rank}, .ranks = ranks});
    } else if (what < 40) {
      ocean_.Must(core::Release{.step = step, .consumer = {"slow", 0}});
    } else {
      Release(step, rank, ranks);
    }
    CheckFinishedSteps();
  }

  std::mt19937 random_;
  Rig rig_;
  Followed ocean_{rig_};
  std::uint32_t declared_ = 2;  // 0 while only its subscription names the group.
  bool subscribed_ = false;
  std::set<std::uint32_t> sizes_;
  std::map<Step, std::map<std::uint32_t, std::set<Rank>>> owed_;  // With the releases, by size.
  Step end_ = 0;
  int finished_ = 0;
};

TEST_P(GroupHistories, OnlyAWholeJobFinishesAStepAndOneAlwaysCan) {
  for (int turn = 0; turn < 3000 && !HasFailure(); ++turn) Turn();
  Finish(1 + Below(kMostRanks));
  EXPECT_GT(finished_, 20);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GroupHistories, testing::Range(0U, 12U));

}  // namespace
}  // namespace sluice::test
