// The work of a call does not grow with the steps or the streams that it passes over.
//
// Each test makes the same calls at a usual size, and at ten and a hundred times that. It counts
// the instructions that a replica spends on their entries, and a gateway on its lookups.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <array>

#include "core/admission/deal_pace.h"
#include "core/admission/waits.h"
#include "node/gateway/lookups.h"
#include "unit/core/followed.h"
#include "unit/node/instructions.h"

namespace sluice::test {
namespace {

using Sizes = std::array<std::size_t, 3>;
constexpr Sizes kBacklogs{100, 1'000, 10'000};
// With fewer streams every entry may deal, and the ledger takes no more.
constexpr Sizes kCrowds{320, 3'200, 16'000};

class WorkOfCalls : public testing::Test {
 protected:
  void SetUp() override {
    if (!CanCountInstructions()) GTEST_SKIP() << "instructions cannot be counted in this build";
  }

  // `calls` makes a cluster of the size that it is given, and counts calls to it.
  void AtEachSize(const Sizes& sizes, const std::function<void(std::size_t)>& calls) {
    for (const std::size_t size : sizes) calls(size_ = size);
  }

  // Trees get deeper, which is why it may take twice as much.
  void Count(const std::string& call, const std::function<void()>& work) {
    constexpr std::uint64_t kMostAtFirst = 500'000;
    constexpr std::uint64_t kForTheHeap = 2'000;
    const auto [usual, is_first] = usual_.try_emplace(call);
    const std::uint64_t most = is_first ? kMostAtFirst : 2 * usual->second + kForTheHeap;
    const std::uint64_t count = CountInstructions(most, work);
    if (is_first) usual->second = count;
    fmt::print("{}, at {}: {}\n", call, size_, count);
    EXPECT_GT(count, 100) << call;
    EXPECT_LE(count, most) << call << " grows, at a size of " << size_;
  }

  // From now on a replica applies the rig's entries too, since the rig checks all of its sums.
  void Follow(Rig& rig) {
    replica_.emplace(rig.ledger().Copy());
    rig.on_applied = [this](const auto& /*commands*/, ByteView entry, const auto& /*applied*/) {
      const auto apply = [&] { replica_->ApplyEntry(entry, Rig::kOrigin); };
      const std::string call = std::exchange(next_call_, "");
      call.empty() ? apply() : Count(call, apply);
    };
  }
  void CountEntry(std::string call, const Followed& stream, core::StreamCommand::Action action) {
    next_call_ = std::move(call);
    stream.Must(std::move(action));
  }
  void CountLookup(const std::string& call, const auto& request, bool finds) {
    const node::Lookups lookups(replica_->state());
    EXPECT_EQ(lookups.StagedStepFor(request).has_value(), finds) << call;
    Count(call, [&] { std::ignore = lookups.StagedStepFor(request); });
  }

  // A step's whole life, for a consumer that has read all before it.
  void CountStep(Followed& model, const core::Consumer& consumer, Step step,
                 wire::ReaderRole role = wire::ReaderRole::kRank) {
    const wire::Open next{.stream = model.name,
                          .epoch = model.stream().epoch(),
                          .pin = {.consumer = consumer},
                          .next_after = std::set<Step>(),
                          .known_incomplete = {},
                          .known_declaration = {},
                          .role = role};
    CountLookup("a wait for the next step", next, /*finds=*/false);
    CountEntry("a declaration", model, DeclareOf(step, model.declaration));
    ASSERT_TRUE(model.rig.Find(model.name, step)->has_room());
    CountLookup("a put's request for room", wire::Begin{model.name, next.epoch, {step}}, true);
    const std::uint64_t bytes = model.declaration.arrays[0].shape[0];
    CountEntry("a put", model, model.rig.Store(model.name, {step, 0, 0, bytes}));
    CountLookup("an open", next, /*finds=*/true);
    CountLookup("an observer's open", wire::Observe{.stream = model.name}, /*finds=*/true);
    const core::Pin pin{
        step, consumer, Token{step}, 0, {}, model.now(), role != wire::ReaderRole::kRank};
    CountEntry("a pin", model, pin);
    const LogIndex opened_at = model.now();
    CountLookup("a get", wire::Locate{model.name, next.epoch, {step, consumer}, 0, {}}, true);
    CountEntry("an unpin", model, core::Unpin{pin});
    CountEntry("a release", model,
               core::Release{.step = step, .consumer = consumer, .opened_at = opened_at});
  }

  // Many streams with a step each, of which memory holds a few.
  static void Crowd(Rig& rig, std::size_t streams) {
    Declaration member = StepOf(4 * kMiB);
    member.fill_timeout = 1h;
    std::vector<core::Command> declarations;
    for (std::size_t stream = 0; stream < streams; ++stream) {
      declarations.push_back(rig.About(fmt::format("member-{}", stream), DeclareOf(0, member)));
    }
    rig.Apply(std::move(declarations));
  }

  static constexpr RigOptions kRoomy{.memory_bytes = 256 * kMiB, .ledger_bytes = kGiB};

 private:
  std::size_t size_ = 0;
  std::map<std::string, std::uint64_t> usual_;
  std::optional<core::Ledger> replica_;
  std::string next_call_;
};

TEST_F(WorkOfCalls, BehindAnotherGroupsBacklog) {
  AtEachSize(kBacklogs, [&](Step steps) {
    Rig rig(kRoomy);
    Followed ocean{rig, "ocean", StepOf(8)};
    ocean.Subscribe("plots");
    ASSERT_TRUE(ocean.Puts(0, steps));
    ASSERT_EQ(ocean.ReadAll({"plots"}).size(), steps);
    Follow(rig);
    CountEntry("a new reader", ocean, core::Resume{{"plots"}});
    CountStep(ocean, {"plots"}, steps);
    CountEntry("a withdrawn open", ocean, core::WithdrawPins{{"plots"}, Token{2}});
    CountEntry("a release of the oldest", ocean, core::Release{0, {"analysis"}});
  });
}

TEST_F(WorkOfCalls, AheadOfAStoppedRankOfTheSameGroup) {
  AtEachSize(kBacklogs, [&](Step steps) {
    Rig rig(kRoomy);
    Followed ocean{rig, "ocean", StepOf(8, 1, 2)};
    ASSERT_TRUE(ocean.Puts(0, steps));
    ASSERT_EQ(ocean.ReadAll({"analysis"}).size(), steps);
    Follow(rig);
    CountStep(ocean, {"analysis"}, steps);
  });
}

TEST_F(WorkOfCalls, OfAWorkerBehindABacklog) {
  AtEachSize(kBacklogs, [&](Step steps) {
    Rig rig(kRoomy);
    Followed ocean{rig, "ocean", StepOf(8)};
    ASSERT_TRUE(ocean.Puts(0, steps));
    ocean.Must(core::Subscribe{.group = "pool", .terms = {.max_lag = 4}, .as_worker = true});
    Follow(rig);
    CountStep(ocean, {"pool"}, steps, wire::ReaderRole::kWorker);
  });
}

TEST_F(WorkOfCalls, BesideStreamsThatWaitForRoom) {
  AtEachSize(kCrowds, [&](std::size_t streams) {
    Rig rig({.ledger_bytes = kGiB});
    Followed ocean{rig, "ocean", StepOf(8)};
    ASSERT_TRUE(ocean.Puts(0, 1));
    ocean.ReadAll({"analysis"});
    Crowd(rig, streams);
    ASSERT_GT(rig.state().line->size(), streams / 2);
    Follow(rig);
    rig.Apply(core::DealRoom{});
    CountEntry("a declaration", ocean, DeclareOf(1, ocean.declaration));
    ASSERT_TRUE(rig.Find("ocean", 1)->has_room());
    CountEntry("a put", ocean, rig.Store("ocean", {1, 0, 0, 8}));
    CountEntry("a release", ocean, core::Release{1, {"analysis"}});
    rig.Apply(core::DealRoom{});
    CountEntry("an end that frees room", Followed{rig, "member-0"}, core::Abort{0});
    CountEntry("a step that must wait", Followed{rig, "late"}, DeclareOf(0, StepOf(4 * kMiB)));
    EXPECT_TRUE(core::AwaitsDeal(rig.state()));
    const core::StagedStep& late = *rig.Find("late", 0);
    Count("its cause, for the history",
          [&] { std::ignore = core::Waits::CauseFor(rig.state(), late); });
    const node::Lookups lookups(rig.state());
    EXPECT_THAT(lookups.NoRoom(late).message, testing::HasSubstr("holds"));
    ocean.Must(core::Sync{});
    Count("its words, for a put", [&] { std::ignore = lookups.NoRoom(late); });
    Count("its words, for a reader", [&] { std::ignore = lookups.WhyUnfinished(late); });
  });
}

}  // namespace
}  // namespace sluice::test
