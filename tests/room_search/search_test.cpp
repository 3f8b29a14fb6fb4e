// A search for programs that wait for room without need. $SLUICE_ROOM_SEEDS, such as 1000-15999,
// draws others.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <ranges>

#include "core/admission/waits.h"
#include "core/views.h"
#include "room_search/job.h"
#include "room_search/judge.h"

namespace sluice::test::room {
namespace {

// Runs a plan's jobs in a drawn order. An actor may nap until all the others are waiting.
class Run {
 public:
  Run(const sim::Rng& rng, Plan plan) : rng_(rng), plan_(std::move(plan)), site_(plan_.cluster) {
    site_.rig.on_applied = [this](const auto&, ByteView, const auto&) { Judge(false); };
    if (plan_.fault == Fault::kDeathAtStart) site_.Suffer(plan_.fault);
    if (plan_.abandoned_bytes > 0) Abandon();
    for (const JobPlan& job : plan_.jobs) {
      jobs_.emplace_back(site_, job, SessionId{1000 * (jobs_.size() + 1)});
      jobs_.back().reads = !job.reader_is_down;
      for (Job::Actor& act : jobs_.back().Actors()) {
        actors_.push_back({std::move(act), rng_.OneOf<std::uint64_t>({0, 0, 3, 30})});
      }
    }
  }

  // What went wrong, if anything.
  std::string Play() {
    if (plan_.sizes_come_first) {
      for (Job& job : jobs_) job.writes_until = 1;
      if (!Until([](const Job& job) { return job.written() > 0; })) return site_.failure;
    }
    begun_ = true;
    for (Job& job : jobs_) job.writes_until = SIZE_MAX;
    if (!Until([](const Job& job) { return !job.reads || job.finished(); })) return site_.failure;
    begun_ = false;
    for (std::size_t stream = 0; stream <= litter_; ++stream) {
      site_.rig.Apply(LitterName(stream), core::Abort{0});
      site_.rig.Apply(LitterName(stream), core::CloseStream{});
    }
    for (Job& job : jobs_) job.reads = true;
    Until(&Job::finished);
    return site_.failure;
  }

 private:
  struct Actor {
    Job::Actor act;
    std::uint64_t naps = 0;  // In so many turns of a hundred.
    bool asleep = false;
  };
  static constexpr Duration kPause = 250ms;
  static constexpr Duration kLongestNap = 2s;
  static constexpr Duration kSettled = 40s;  // Idle streams' claims have lapsed by then.

  static std::string LitterName(std::size_t number) { return fmt::format("litter{}", number); }

  void Abandon() {
    Declaration declaration = StepOf(plan_.abandoned_bytes);
    declaration.fill_timeout = 1s;
    site_.Passes(site_.rig.Apply("trial", DeclareOf(0, declaration)).error);
    site_.rig.Advance(3s);
  }

  bool Litter() {
    if (plan_.litter_bytes == 0 || !begun_ || litter_ == 60 ||
        !TryPutWhole(site_, LitterName(litter_), plan_.litter_bytes)) {
      return false;
    }
    site_.rig.Apply(LitterName(litter_++), core::CloseStream{});
    return true;
  }

  // Whether anything has moved on.
  bool Round() {
    bool moved = Litter();
    for (std::size_t left = actors_.size(); left > 0; --left) {
      std::swap(actors_[left - 1], actors_[rng_.Below(left)]);
      Actor& actor = actors_[left - 1];
      if (actor.asleep || !actor.act()) continue;
      moved = true;
      actor.asleep = rng_.Percent(actor.naps);
    }
    moved = site_.Work() || moved;
    if (!moved || !begun_) return moved;
    for (Job& job : jobs_) {
      if (job.plan().crashes && rng_.Percent(10)) job.Crash();
    }
    if (plan_.fault > Fault::kDeathAtStart && rng_.Percent(8) && !std::exchange(suffered_, true)) {
      site_.Suffer(plan_.fault);
    }
    return true;
  }

  // Whether all jobs get there.
  bool Until(const std::function<bool(const Job&)>& done) {
    for (Actor& actor : actors_) actor.asleep = rng_.Percent(actor.naps);
    for (Duration idle{}; !std::ranges::all_of(jobs_, done);) {
      idle = Round() ? Duration{} : idle + kPause;
      if (idle >= kSettled) JudgeStall();
      if (!site_.failure.empty()) Report({});
      if (!site_.failure.empty() || idle >= kSettled) return false;
      if (idle == Duration{}) continue;
      site_.rig.Advance(kPause);
      const auto wakes = [&] { return idle >= kLongestNap || rng_.Percent(15); };
      for (Actor& actor : actors_) actor.asleep = actor.asleep && !wakes();
      // Soon, or its stream's claim would lapse.
      for (Job& job : jobs_) job.Restart();
    }
    return true;
  }

  void Judge(bool settled) {
    if (!site_.failure.empty()) return;
    Report(Overdraft(site_.rig.state()));
    Report(NeedlessWait(plan_, site_, settled));
  }

  void JudgeStall() {
    Judge(true);
    for (const Job& job : jobs_) {
      if (!job.reader_waits_for.empty()) Report("a reader is locked out: " + job.reader_waits_for);
    }
    const auto is_excused = [&](const Job& job) {
      return !job.reads || job.finished() || (!begun_ && job.written() >= job.writes_until) ||
             std::ranges::any_of(job.plan().flows, std::bind_front(&Run::IsToldToDeclare, this));
    };
    if (plan_.omits_windows && !std::ranges::all_of(jobs_, is_excused)) {
      Report("a deadlock: no put is told to declare open_steps");
    }
    if (plan_.sizes_come_first && !plan_.omits_windows) Report("a deadlock: every duty is met");
  }

  // By the backpressure that a gateway gives its first put that waits.
  [[nodiscard]] bool IsToldToDeclare(const Flow& flow) const {
    const auto held = site_.held.find(flow.stream);
    if (!flow.may_omit_window || held == site_.held.end() || held->second.empty()) return false;
    const auto& [step, refusal] = *held->second.begin();
    std::string words = refusal;
    if (const core::StagedStep* staged = site_.rig.Find(flow.stream, step)) {
      core::Waits waits(site_.rig.state());
      const std::optional<Error> advice = waits.WhatToDeclare(*staged);
      words = advice ? advice->message : waits.Of(*staged).words;
    }
    return words.find("open_steps") != std::string::npos;
  }

  // Adds the plan and the state to the first failure.
  void Report(const std::string& failure) {
    if (!failure.empty()) site_.Fail(failure);
    if (site_.failure.empty() || std::exchange(reported_, true)) return;
    const core::State& state = site_.rig.state();
    std::string& text = site_.failure;
    text +=
        fmt::format("\n{}\nEntry {}: records {}, promised {}, lent {}; resident:", Describe(plan_),
                    state.index, state.whole_bytes(), state.promised_metadata, state.lent_bytes());
    for (const core::Node& node : state.nodes) {
      text += fmt::format(" {}{}", node.resident_bytes, TakesPuts(node.state()) ? "" : " (out)");
    }
    for (const auto& [stream, steps] : site_.held) {
      for (const auto& [step, why] : steps)
        text += fmt::format("\nheld {}/{}: {}", stream, step, why);
    }
    for (const BufferStatus& step : core::StatusOf(state).buffers) {
      text += fmt::format("\n{}/{} is {}, with {} in memory and {} promised; {}", step.stream,
                          step.step, StateName(step.state), step.memory_bytes,
                          site_.rig.Find(step.stream, step.step)->room.promised_bytes,
                          step.waiting_for);
    }
  }

  sim::Rng rng_;
  Plan plan_;
  Site site_;
  std::deque<Job> jobs_;
  std::vector<Actor> actors_;
  std::size_t litter_ = 0;
  bool begun_ = false;
  bool suffered_ = false;
  bool reported_ = false;
};

// What went wrong in the seed's plan, or else in that plan without the windows that it may omit.
std::string FailureOf(std::uint64_t seed) {
  sim::Rng rng(seed);
  Plan plan = DrawPlan(rng);
  const std::string failure = Run(rng, plan).Play();
  return failure.empty() && OmitWindows(plan) ? Run(rng, plan).Play() : failure;
}

constexpr std::uint64_t kShards = 20;  // Under a sanitizer, each is far within its time.
constexpr const char* kUsualSeeds = "0-399";

using RoomSearch = testing::TestWithParam<std::uint64_t>;

TEST_P(RoomSearch, FindsNoNeedlessWaitDeadlockOrOverdraft) {
  const char* given = std::getenv("SLUICE_ROOM_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  const std::string seeds = given != nullptr ? given : kUsualSeeds;
  const std::uint64_t last = std::stoull(seeds.substr(seeds.find('-') + 1));
  for (std::uint64_t seed = std::stoull(seeds) + GetParam(); seed <= last; seed += kShards) {
    const std::string failure = FailureOf(seed);
    EXPECT_TRUE(failure.empty()) << "seed " << seed << ": " << failure;
  }
}

TEST(RoomSearchOfRareSeeds, FindsNoneOfTheirBugsAgain) {
  for (const std::uint64_t seed : {1280, 1748, 2315, 2525, 2991, 3458, 3656, 4282, 4892, 6695, 8623,
                                   11321, 11748, 14156, 14624, 20802}) {
    const std::string failure = FailureOf(seed);
    EXPECT_TRUE(failure.empty()) << "seed " << seed << ": " << failure;
  }
}

INSTANTIATE_TEST_SUITE_P(Shard, RoomSearch, testing::Range<std::uint64_t>(0, kShards));

}  // namespace
}  // namespace sluice::test::room
