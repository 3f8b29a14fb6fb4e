// Groups that join and leave a stream. See docs/subscriptions.md.
#include "core/rules/subscriptions.h"

#include <gmock/gmock.h>

#include <ranges>

#include "core/admission/waits.h"
#include "core/budget/dormancy.h"
#include "core/cluster/disk_copies.h"
#include "core/records/metadata.h"
#include "core/rules/dormant_moves.h"
#include "core/steps/group_ranks.h"
#include "core/steps/skips.h"
#include "core/steps/verdicts.h"
#include "core/streams/portable.h"
#include "core/windows/promise.h"
#include "scenarios/rig.h"
#include "sim/fakes/rng.h"
#include "unit/core/churn.h"
#include "unit/core/followed.h"

namespace sluice::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Subscriptions : public testing::Test {
 protected:
  Rig rig_;
  Followed ocean_{rig_};
};

TEST_F(Subscriptions, BeginAtTheNextStepAndHoldItLikeADeclaredGroup) {
  ocean_.declaration.consumers = {{"analysis"}};
  ASSERT_TRUE(ocean_.Puts(0, 3));
  EXPECT_EQ(ocean_.Subscribe("plots", {.ranks = 2}), 3);
  ASSERT_TRUE(ocean_.Puts(3, 5));
  EXPECT_EQ(ocean_.Subscribe("plots", {.ranks = 2}), 3);
  EXPECT_THAT(ocean_.ReadAll({"analysis"}), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(ocean_.ReadAll({"plots", 0}), ElementsAre(3, 4));
  EXPECT_THAT(ocean_.Live(), ElementsAre(3, 4));
  EXPECT_THAT(ocean_.ReadAll({"plots", 1}), ElementsAre(3, 4));
  EXPECT_THAT(ocean_.Live(), IsEmpty());
}

TEST_F(Subscriptions, MayBeginWithTheBacklogButNotBeforeIt) {
  ocean_.declaration.consumers = {{"analysis"}};
  ASSERT_TRUE(ocean_.Puts(0, 5));
  ocean_.Must(core::Release{1, {"analysis"}});
  ocean_.Must(core::Abort{3});
  EXPECT_EQ(ocean_.Refusal(core::Subscribe{"a", {.first_step = 0}}), Code::kAlreadyFreed);
  EXPECT_EQ(ocean_.Subscribe("a", {.from_oldest = true}), 2);
  EXPECT_EQ(ocean_.Subscribe("b", {.first_step = 6}), 6);
  ASSERT_TRUE(ocean_.Puts(5, 7));
  EXPECT_THAT(ocean_.ReadAll({"a"}), ElementsAre(2, 4, 5, 6));
  EXPECT_THAT(ocean_.ReadAll({"b"}), ElementsAre(6));
}

TEST_F(Subscriptions, AStepWithNoConsumersWaitsForTheFirst) {
  ASSERT_TRUE(ocean_.Puts(0, 7));
  EXPECT_EQ(ocean_.Live().size(), 7);
  EXPECT_EQ(ocean_.Subscribe("thirds", {.every = 3, .from_oldest = true}), 0);
  ASSERT_TRUE(ocean_.Puts(7, 11));
  EXPECT_THAT(ocean_.Live(), ElementsAre(0, 3, 6, 9));
}

TEST_F(Subscriptions, UnreadStepsWaitAgainWhenTheirOnlyGroupLeaves) {
  ASSERT_TRUE(ocean_.Puts(0, 2));
  ocean_.Subscribe("anaylsis");
  ocean_.Open({"anaylsis"}, 0);
  ocean_.Must(core::Unsubscribe{"anaylsis"});
  ocean_.Must(core::Unsubscribe{"anaylsis"});
  ocean_.Must(core::Release{0, {"anaylsis"}});
  EXPECT_EQ(ocean_.Next({"anaylsis"}).error().code, Code::kAborted);
  EXPECT_EQ(ocean_.Refusal(core::Unsubscribe{"never"}), Code::kInvalidArgument);
  EXPECT_EQ(ocean_.Subscribe("analysis"), 0);
  EXPECT_THAT(ocean_.ReadAll({"analysis"}), ElementsAre(0, 1));
}

TEST_F(Subscriptions, AKeptStepWaitsForNobody) {
  ocean_.declaration.keep_newest = true;
  ASSERT_TRUE(ocean_.Puts(0, 3));
  EXPECT_EQ(ocean_.Subscribe("plots"), 3);
  ASSERT_TRUE(ocean_.Puts(3, 5));
  EXPECT_THAT(ocean_.Live(), ElementsAre(3, 4));
  ocean_.Must(core::Unsubscribe{"plots"});
  EXPECT_THAT(ocean_.Live(), ElementsAre(4));
}

TEST_F(Subscriptions, HoldOnlyStepsThatHaveOneOfTheirArrays) {
  ocean_.Subscribe("ice", {.arrays = {"snow", "ice"}});
  Step step = 0;
  for (const char* array : {"ice", "sst", "snow", "wind"}) {
    ocean_.declaration.arrays[0].name = array;
    ASSERT_TRUE(ocean_.Puts(step, step + 1));
    ++step;
  }
  EXPECT_THAT(ocean_.Live(), ElementsAre(0, 2));
}

TEST_F(Subscriptions, WithOtherRanksAllAreDueWhatTheGroupStillHolds) {
  ocean_.Subscribe("g", {.ranks = 3});
  ASSERT_TRUE(ocean_.Puts(0, 3));
  for (const Rank rank : {0, 1, 2}) ocean_.Must(core::Release{0, {"g", rank}});
  core::Release early{1, {"g", 0}, false, ocean_.now()};
  ocean_.Must(early);
  ocean_.Open({"g", 2}, 1);
  EXPECT_EQ(ocean_.Subscribe("g", {.ranks = 2}), 1);
  EXPECT_EQ(ocean_.Refusal(early), Code::kConflict);
  early.ranks = 2;
  EXPECT_EQ(ocean_.Refusal(early), Code::kConflict);
  EXPECT_EQ(ocean_.Next({"g", 2}).error().code, Code::kInvalidArgument);
  EXPECT_THAT(ocean_.ReadAll({"g", 1}, 2), ElementsAre(1, 2));
  EXPECT_THAT(ocean_.ReadAll({"g", 0}, 2), ElementsAre(1, 2));
  EXPECT_THAT(ocean_.Live(), IsEmpty());
}

TEST_F(Subscriptions, AReleaseThatMayBeTheOldJobsMustSayItsRanks) {
  ocean_.Subscribe("g", {.ranks = 2});
  ASSERT_TRUE(ocean_.Puts(0, 3));
  for (const Step step : {0, 1}) ocean_.Open({"g"}, step);
  const LogIndex opened_at = ocean_.now();
  rig_.Apply(core::StepCommand{rig_.Find("ocean", 1)->generation, core::EndPins{}});
  ocean_.Subscribe("g");
  for (const Step step : {0, 1}) {
    ocean_.Open({"g"}, step);
    core::Release release{.step = step, .consumer = {"g"}, .opened_at = opened_at, .ranks = 1};
    EXPECT_EQ(ocean_.Refusal(release), Code::kConflict);
    release = {.step = step, .consumer = {"g"}, .blind = true};
    EXPECT_EQ(ocean_.Refusal(release), Code::kConflict);
    release.ranks = 2;
    EXPECT_EQ(ocean_.Refusal(release), Code::kConflict);
    release.ranks = 1;
    ocean_.Must(release);
  }
  core::Release unopened{.step = 2, .consumer = {"g"}};
  EXPECT_EQ(ocean_.Refusal(unopened), Code::kConflict);
  unopened.ranks = 2;
  EXPECT_EQ(ocean_.Refusal(unopened), Code::kConflict);
  unopened.ranks = 1;
  ocean_.Must(unopened);
  EXPECT_THAT(ocean_.Live(), IsEmpty());
}

TEST_F(Subscriptions, AGroupThatReturnsWithOtherRanksIsResizedForGood) {
  for (const auto& [ranks, resized] : {std::pair(2U, false), {2U, false}, {1U, true}, {1U, true}}) {
    ocean_.Subscribe("g", {.ranks = ranks});
    EXPECT_NE(core::CheckStatedRanks("ocean", ocean_.stream(), "g", 0).has_value(), resized);
    EXPECT_TRUE(core::CheckStatedRanks("ocean", ocean_.stream(), "g", ranks));
    ocean_.Must(core::Unsubscribe{"g"});
  }
}

TEST_F(Subscriptions, AStepMayDeclareOtherRanksThanItsReadersSubscribedWith) {
  ocean_.Subscribe("g");
  ocean_.declaration.consumers = {{"g", 2}};
  ASSERT_TRUE(ocean_.Puts(0, 1));
  for (const Rank rank : {0, 1}) {
    core::Release release{.step = 0, .consumer = {"g", rank}, .ranks = 1};
    EXPECT_EQ(ocean_.Refusal(release), Code::kConflict);
    release.ranks = rank == 0 ? core::kReadsWholeSteps : 2;
    ocean_.Must(release);
  }
  EXPECT_THAT(ocean_.Live(), IsEmpty());
}

TEST_F(Subscriptions, ARetiredGroupThatSubscribesAgainHoldsItsSteps) {
  for (const bool declared : {false, true}) {
    Followed model{rig_, declared ? "declared" : "subscribed"};
    if (declared) model.declaration.consumers = {{"g"}};
    const core::Subscribe late_join{"g", {}, model.now()};
    if (!declared) model.Must(late_join);
    ASSERT_TRUE(model.Puts(0, 2));
    const core::Retire retire{{"g", std::nullopt}, model.now()};
    model.Must(retire);
    EXPECT_TRUE(declared || model.Refusal(late_join) == Code::kUnavailable);
    EXPECT_EQ(model.Subscribe("g"), 2);
    EXPECT_EQ(model.Refusal(retire), Code::kUnavailable);
    ASSERT_TRUE(model.Puts(2, 4));
    EXPECT_THAT(model.ReadAll({"g"}), ElementsAre(2, 3));
  }
}

TEST_F(Subscriptions, CannotWeakenADeclaredGroupOrFailAPut) {
  ocean_.Subscribe("analysis", {.every = 2, .max_lag = 1});
  ocean_.declaration.consumers = {{"analysis", 2}};
  ASSERT_TRUE(ocean_.Puts(0, 4));
  EXPECT_EQ(ocean_.Refusal(core::Subscribe{"analysis", {}}), Code::kConflict);
  ocean_.Must(core::Unsubscribe{"analysis"});
  EXPECT_THAT(ocean_.ReadAll({"analysis", 1}, 2), ElementsAre(0, 1, 2, 3));
}

TEST_F(Subscriptions, LateCommandsUndoNothing) {
  const core::Subscribe join{"g", {}, ocean_.now()};
  ocean_.Must(join);
  const core::Unsubscribe leave{"g", ocean_.now()};
  ocean_.Must(leave);
  EXPECT_EQ(ocean_.Refusal(join), Code::kUnavailable);
  ocean_.Subscribe("g", {.ranks = 2});
  EXPECT_EQ(ocean_.Refusal(leave), Code::kUnavailable);
  EXPECT_EQ(ocean_.Refusal(join), Code::kUnavailable);
  EXPECT_EQ(ocean_.stream().subscriptions.groups.at("g").terms.ranks, 2);
}

TEST_F(Subscriptions, ACallThatFailedDoesNotOverturnALaterAnswer) {
  const core::Subscribe join{"g", {}, ocean_.now()};
  ocean_.Must(core::Sync{});
  EXPECT_EQ(ocean_.Refusal(core::Unsubscribe{"g", ocean_.now()}), Code::kInvalidArgument);
  EXPECT_EQ(ocean_.Refusal(join), Code::kUnavailable);
  ocean_.Subscribe("g");
  const core::Unsubscribe leave{"g", ocean_.now()};
  ocean_.Must(core::Sync{});
  ocean_.Subscribe("g");
  EXPECT_EQ(ocean_.Refusal(leave), Code::kUnavailable);
}

TEST_F(Subscriptions, AreDueOnDiskAndLeaveANewStreamAtRest) {
  ocean_.Subscribe("g");
  EXPECT_EQ(core::EntryAwaited(rig_.state(), "ocean", core::AwaitedBy(core::Subscribe{})),
            ocean_.now());
  EXPECT_TRUE(core::AtRest(ocean_.stream()));
}

TEST_F(Subscriptions, FollowARewindToBeforeTheirFirstStep) {
  ocean_.declaration.consumers = {{"analysis"}};
  ASSERT_TRUE(ocean_.Puts(0, 4));
  ocean_.Subscribe("late");
  ocean_.Subscribe("fixed", {.first_step = 3});
  ocean_.Subscribe("lagging", {.max_lag = 1});
  ASSERT_TRUE(ocean_.Puts(4, 7));
  ocean_.ReadAll({"late"});
  ocean_.Must(core::Rewind{2, Token{1}});
  EXPECT_EQ(rig_.Apply("ocean", core::Resume{{"late"}}).epoch + 1, ocean_.stream().epoch());
  EXPECT_THAT(core::SkippedSince(ocean_.stream(), "lagging"), IsEmpty());
  ASSERT_TRUE(ocean_.Puts(2, 5));
  EXPECT_THAT(ocean_.ReadAll({"late"}), ElementsAre(2, 3, 4));
  EXPECT_THAT(ocean_.ReadAll({"fixed"}), ElementsAre(3, 4));
}

TEST_F(Subscriptions, ThatHaveEndedNeverStandInTheWayOfARewind) {
  for (Step step = 0; step < 2 * core::kMaxGroupsNoted; ++step) {
    const std::string group = std::to_string(step);
    ocean_.Subscribe(group);
    ASSERT_TRUE(ocean_.Puts(step, step + 1));
    ocean_.ReadAll({group});
    ocean_.Must(core::Unsubscribe{group});
  }
  ocean_.Must(core::Rewind{0, Token{1}});
}

TEST(SubscriptionsInASmallLedger, OutlastDormancy) {
  Rig rig({.ledger_bytes = kMiB});
  Followed ocean{rig};
  const core::Subscribe late{"g", {.ranks = 5}, 0};
  ocean.Subscribe("g", {.every = 2});
  for (int other = 0; rig.state().FindStream("ocean") != nullptr; ++other) {
    ASSERT_FALSE(rig.Apply(std::to_string(other), core::CloseStream{}).error);
  }
  EXPECT_THAT(core::NamedDormant(rig.state()), ElementsAre("ocean"));
  EXPECT_EQ(ocean.Refusal(late), Code::kUnavailable);
  ASSERT_TRUE(ocean.Puts(0, 4));
  EXPECT_THAT(ocean.ReadAll({"g"}), ElementsAre(0, 2));
}

TEST(SubscriptionsInASmallLedger, StayResizedThroughDormancy) {
  Rig rig({.ledger_bytes = kMiB});
  Followed ocean{rig};
  ocean.Subscribe("g", {.ranks = 2});
  ocean.Subscribe("g");
  for (int other = 0; rig.state().FindStream("ocean") != nullptr; ++other) {
    ASSERT_FALSE(rig.Apply(std::to_string(other), core::CloseStream{}).error);
  }
  ASSERT_TRUE(ocean.Puts(0, 1));
  EXPECT_EQ(ocean.Refusal(core::Release{0, {"g"}}), Code::kConflict);
  EXPECT_THAT(ocean.ReadAll({"g"}, 1), ElementsAre(0));
}

TEST(SubscriptionsInASmallLedger, AreTakenWhenWaitingStepsHaveFilledIt) {
  Rig rig({.ledger_bytes = kMiB});
  Followed ocean{rig};
  ASSERT_FALSE(ocean.Puts(0, 10'000));
  EXPECT_EQ(ocean.Subscribe("g", {.ranks = 64}), 0);
}

TEST(SubscriptionsInASmallLedger, SkipRatherThanFillIt) {
  Rig rig({.ledger_bytes = kMiB});
  Followed ocean{rig};
  ocean.Subscribe("monitor", {.max_lag = 1'000'000});
  EXPECT_TRUE(ocean.Puts(0, 1'000));
}

using MaxLag = Subscriptions;

TEST_F(MaxLag, SkipsTheOldestUnopenedStepsAndNamesThem) {
  ocean_.Subscribe("monitor", {.every = 2, .max_lag = 2});
  ASSERT_TRUE(ocean_.Puts(0, 1));
  EXPECT_THAT(ocean_.Open({"monitor"}, 0), IsEmpty());
  ASSERT_TRUE(ocean_.Puts(1, 12));
  EXPECT_THAT(ocean_.Live(), ElementsAre(0, 8, 10));
  EXPECT_THAT(ocean_.Open({"monitor"}, 8), ElementsAre(2, 4, 6));
  ASSERT_TRUE(ocean_.Puts(12, 16));
  EXPECT_THAT(ocean_.Open({"monitor"}, 8), ElementsAre(2, 4, 6));
  ocean_.Must(core::Release{8, {"monitor"}});
  EXPECT_THAT(ocean_.Open({"monitor"}, 12), ElementsAre(10));
  ocean_.Must(core::Abort{12});
  EXPECT_THAT(ocean_.Open({"monitor"}, 14), ElementsAre(10));
  const core::Stream record = core::OpenRecord(core::PortableRecord(ocean_.stream())).value();
  EXPECT_THAT(StepsOf(core::SkippedSince(record, "monitor")), ElementsAre(10));
}

TEST_F(MaxLag, KeepsAGroupsRanksInStepAndBoundsWhatADeadOneHolds) {
  ocean_.Subscribe("monitor", {.ranks = 2, .max_lag = 2});
  std::vector<Step> read;
  for (Step step = 0; step < 20; ++step) {
    ASSERT_TRUE(ocean_.Puts(step, step + 1));
    std::ranges::copy(ocean_.ReadAll({"monitor", 0}), std::back_inserter(read));
  }
  EXPECT_THAT(read, ElementsAre(0, 1, 2));
  EXPECT_EQ(ocean_.ReadAll({"monitor", 1}), read);
  ASSERT_TRUE(ocean_.Puts(20, 21));
  for (const Rank rank : {0, 1}) EXPECT_EQ(ocean_.Open({"monitor", rank}, 20).size(), 17);
}

TEST_F(MaxLag, CountsForNoQueueLimit) {
  ocean_.declaration.consumers = {{"analysis"}};
  ocean_.declaration.queue_limit = 1;
  ocean_.Subscribe("monitor", {.max_lag = 3});
  for (Step step = 0; step < 10; ++step) {
    ASSERT_TRUE(ocean_.Puts(step, step + 1));
    ASSERT_FALSE(ocean_.Puts(step + 1, step + 2));
    if (step == 0) ocean_.Open({"monitor"}, 0);
    ocean_.Must(core::Release{step, {"analysis"}});
  }
  EXPECT_THAT(ocean_.Live(), ElementsAre(0, 7, 8, 9, 10));
}

TEST_F(MaxLag, DoesNotKeepAStepThatTheOthersGaveUp) {
  ocean_.declaration.consumers = {{"analysis"}};
  ocean_.Subscribe("monitor", {.max_lag = 3});
  ocean_.Must(DeclareOf(0, ocean_.declaration));
  ocean_.Must(core::Release{0, {"analysis"}, true});
  EXPECT_THAT(ocean_.Live(), IsEmpty());
  EXPECT_THAT(StepsOf(core::SkippedSince(ocean_.stream(), "monitor")), ElementsAre(0));
}

TEST_F(MaxLag, IsToldOfAStepThatTheModelPassedOver) {
  ocean_.declaration.fill_timeout = 1s;
  ocean_.Subscribe("monitor", {.max_lag = 3});
  ocean_.Must(DeclareOf(0, ocean_.declaration));
  ASSERT_TRUE(ocean_.Puts(1, 2));
  rig_.Advance(10s);
  EXPECT_THAT(ocean_.Live(), ElementsAre(1));
  EXPECT_THAT(ocean_.Open({"monitor"}, 1), ElementsAre(0));
}

TEST(MaxLagInFullMemory, NeverStallsTheModel) {
  for (std::uint64_t bytes = kMiB; bytes <= 40 * kMiB; bytes += kMiB) {
    Rig rig({.nodes = 10});
    Followed ocean{rig};
    ocean.declaration.arrays = StepOf(bytes).arrays;
    ocean.Subscribe("monitor", {.max_lag = 1'000});
    ASSERT_TRUE(ocean.Puts(0, 1));
    ocean.Open({"monitor"}, 0);
    EXPECT_TRUE(ocean.Puts(1, 200 * kMiB / bytes)) << bytes / kMiB << " MiB";
    Followed newcomer{rig, "ice", StepOf(20 * kMiB)};
    EXPECT_TRUE(bytes > 20 * kMiB || newcomer.Puts(0, 1)) << bytes / kMiB << " MiB";
    EXPECT_NE(rig.Find("ocean", 0), nullptr);
  }
}

TEST(MaxLagInFullMemory, ADeadRankDoesNotStallTheModel) {
  for (const Step reads_every : {1, 7, 150}) {
    for (std::uint64_t bytes = kMiB; bytes <= 40 * kMiB; bytes += 3 * kMiB) {
      Rig rig({.nodes = 10});
      Followed ocean{rig};
      ocean.declaration.arrays = StepOf(bytes).arrays;
      ocean.Subscribe("monitor", {.ranks = 2, .max_lag = 1'000});
      for (Step step = 0; step < 200; ++step) {
        ocean.Must(DeclareOf(step, ocean.declaration));
        if (reads_every == 1) ocean.Open({"monitor"}, step);
        ASSERT_TRUE(ocean.Puts(step, step + 1)) << bytes / kMiB << " MiB, step " << step;
        if (step % reads_every == 0) ocean.ReadAll({"monitor"});
      }
      EXPECT_EQ(ocean.ReadAll({"monitor", 1}).front(), 0);
    }
  }
}

// What each rank of a monitor has done with the only step that memory holds.
enum class Left : std::uint8_t { kUnopened, kOpen, kByDying, kDropped, kByScript, kReleased };

bool GivesWayWhenLeft(const std::vector<Left>& ranks, bool together = false) {
  Rig rig;
  Followed ocean{rig};
  ocean.declaration.arrays = StepOf(40 * kMiB).arrays;
  ocean.Subscribe("monitor", {.ranks = static_cast<std::uint32_t>(ranks.size()), .max_lag = 1});
  EXPECT_TRUE(ocean.Puts(0, 1));
  const Generation generation = rig.Find("ocean", 0)->generation;
  const auto pin_of = [](Rank rank) {
    return core::Pin{0, {"monitor", rank}, Token{rank + 1}, 0, SessionId{rank + 1}};
  };
  for (Rank rank = 0; together && rank < ranks.size(); ++rank) {
    if (ranks[rank] != Left::kUnopened) ocean.Must(pin_of(rank));
  }
  for (Rank rank = 0; rank < ranks.size(); ++rank) {
    const Left left = ranks[rank];
    const core::Pin pin = pin_of(rank);
    if (left != Left::kUnopened && !together) ocean.Must(pin);
    if (left == Left::kByDying)
      rig.Apply(core::StepCommand{generation, core::EndPins{pin.session}});
    if (left == Left::kDropped || left == Left::kByScript)
      ocean.Must(core::Unpin{.pin = pin, .of_script = left == Left::kByScript});
    if (left == Left::kReleased) ocean.Must(core::Release{0, pin.consumer});
  }
  EXPECT_NE(rig.Find("ocean", 0), nullptr);
  if (!ocean.Puts(1, 2)) return false;
  for (Rank rank = 0; rank < ranks.size(); ++rank)
    EXPECT_THAT(ocean.Open({"monitor", rank}, 1), ElementsAre(0));
  return true;
}

TEST(MaxLagInFullMemory, ADesertedStepGivesWayUnlessRanksWouldSeeDifferentSteps) {
  using enum Left;
  EXPECT_TRUE(GivesWayWhenLeft({kByDying}));
  EXPECT_TRUE(GivesWayWhenLeft({kDropped}));
  EXPECT_FALSE(GivesWayWhenLeft({kByDying, kUnopened, kByDying}));
  EXPECT_FALSE(GivesWayWhenLeft({kReleased, kDropped}));
  EXPECT_FALSE(GivesWayWhenLeft({kOpen}));
  EXPECT_FALSE(GivesWayWhenLeft({kByScript}));
  EXPECT_FALSE(GivesWayWhenLeft({kByDying, kOpen}));
  EXPECT_FALSE(GivesWayWhenLeft({kReleased, kUnopened}));
  EXPECT_FALSE(GivesWayWhenLeft({kDropped, kUnopened}));
}

TEST(MaxLagInFullMemory, SeveralRanksDesertAStepThatAllHadTogetherAndNoneFinished) {
  using enum Left;
  EXPECT_TRUE(GivesWayWhenLeft({kByDying, kDropped, kByDying}, /*together=*/true));
  for (const Left other : {kUnopened, kOpen, kByScript, kReleased}) {
    EXPECT_FALSE(GivesWayWhenLeft({kByDying, other}, /*together=*/true));
  }
  // The second may be of another job than the first.
  EXPECT_FALSE(GivesWayWhenLeft({kByDying, kByDying}));
}

TEST(MaxLagInFullMemory, GivesWayToAnotherStreamsBacklog) {
  Rig rig({.nodes = 10});
  Followed ocean{rig};
  ocean.declaration.arrays = StepOf(kMiB).arrays;
  ocean.Subscribe("monitor", {.max_lag = 1'000});
  ASSERT_TRUE(ocean.Puts(0, 200));
  EXPECT_TRUE((Followed{rig, "ice", StepOf(kMiB)}.Puts(0, 100)));
  EXPECT_EQ(ocean.Live().back(), 199);
}

TEST(MaxLagInFullMemory, AnOpenStepTakesNothingFromTheWindow) {
  for (const std::uint32_t open_steps : {0, 2}) {
    Rig rig({.nodes = 10});
    Followed ocean{rig, "ocean", StepOf(16 * kMiB)};
    ocean.declaration.open_steps = open_steps;
    ocean.Subscribe("monitor", {.max_lag = 1});
    ASSERT_TRUE(ocean.Puts(0, 1));
    ASSERT_FALSE((Followed{rig, "stopped", StepOf(kMiB)}.Puts(0, 1'000)));
    for (int other = 0; Followed{rig, std::to_string(other), StepOf(kMiB)}.Puts(0, 1);) ++other;
    ocean.Open({"monitor"}, 0);
    for (Step step = 1; step < 9; step += 2) {
      ocean.ReadAll({"analysis"});
      ASSERT_TRUE(ocean.Puts(step, step + 2)) << open_steps << " " << step;
    }
  }
}

void ExpectHeldAsSubscribed(const core::StagedStep& staged, const std::string& name,
                            const core::Subscriber& subscriber) {
  const auto place = core::FindGroup(staged, name);
  const Subscription& terms = subscriber.terms;
  EXPECT_TRUE(place || staged.step < subscriber.first || staged.step % terms.every != 0);
  const bool holds = place && !staged.holders.groups[*place].released.full() &&
                     !staged.holders.groups[*place].subscriber.empty();
  EXPECT_TRUE(holds || !subscriber.lag.held.contains(staged.step));
  if (!holds) return;
  EXPECT_EQ(staged.holders.groups[*place].released.members.size(), terms.ranks);
  EXPECT_FALSE(subscriber.lag.untold.Has(staged.step));
  EXPECT_TRUE(!terms.max_lag || !staged.complete() || subscriber.lag.held.contains(staged.step));
}

TEST(SubscriptionsInDisorder, AgreeWithTheStepsAndWithASnapshot) {
  std::uint64_t skips = 0;
  for (std::uint64_t seed = 0; seed < 15 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Churn churn(seed, /*subscribers=*/true);
    const core::State& state = churn.rig().state();
    core::Ledger copy;
    churn.rig().on_applied = [&](const auto&, ByteView entry, const auto&) {
      if (copy.state().index > 0) {
        copy.ApplyEntry(entry, {});
        EXPECT_TRUE(copy.Snapshot() == churn.rig().ledger().Snapshot());
      }
      ASSERT_TRUE(copy.Replace(churn.rig().ledger().Snapshot()));
      for (const core::StagedStep& staged : std::views::values(state.steps)) {
        EXPECT_EQ(staged.metadata.own, core::MetadataOf(staged));
        EXPECT_TRUE(!staged.complete() || !core::AllReleased(staged) ||
                    staged.declaration().keep_newest);
        for (const auto& [name, subscriber] :
             state.streams.at(staged.stream).subscriptions.groups) {
          ExpectHeldAsSubscribed(staged, name, subscriber);
          skips = std::max(skips, subscriber.lag.skipped_steps);
        }
      }
    };
    for (int events = 0; events < 1500 && !HasFailure(); ++events) churn.Run(1);
  }
  EXPECT_GT(skips, 2);
}

TEST(StepSet, IsCutAndJoinedAsAPlainSetIs) {
  sim::Rng rng(1);
  for (int round = 0; round < 500; ++round) {
    std::array<core::StepSet, 2> sets;
    std::set<Step> all;
    for (core::StepSet& set : sets) {
      const Step stride = rng.Between(1, 4);
      for (Step step = rng.Below(20); step < 60; step += rng.Percent(80) ? stride : 7) {
        set.Add(*all.insert(step).first);
      }
    }
    sets[0].AddAll(sets[1]);
    const Step cut = rng.Below(70);
    const core::StepSet before = sets[0].TakeBefore(cut);
    ASSERT_TRUE(before.Sound() && sets[0].Sound());
    ASSERT_EQ(StepsOf(before.Ranges()), std::vector(all.begin(), all.lower_bound(cut)));
    ASSERT_EQ(StepsOf(sets[0].Ranges()), std::vector(all.lower_bound(cut), all.end()));
  }
}

}  // namespace
}  // namespace sluice::test
