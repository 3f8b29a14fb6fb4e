// Each stream has a window that no other takes, and may have a cap. See docs/admission.md.
#include <gmock/gmock.h>

#include "core/admission/waits.h"
#include "core/windows/grants.h"
#include "core/windows/quotas.h"
#include "scenarios/rig.h"
#include "sim/fakes/rng.h"

namespace sluice::test {
namespace {

using testing::HasSubstr;

Declaration WindowOf(std::uint64_t bytes, std::uint32_t open_steps = 0) {
  Declaration declaration = StepOf(bytes);
  declaration.fill_timeout = 1h;
  declaration.open_steps = open_steps;
  return declaration;
}

// A writer of one rank, and its reader.
struct Program {
  Rig& rig;
  std::string stream;
  Declaration declaration;
  Step put = 0;
  Step released = 0;
  Step stride = 1;  // Between the numbers of its steps.

  bool TryPut() {
    if (rig.Find(stream, put * stride) == nullptr)
      rig.Apply(stream, DeclareOf(put * stride, declaration));
    const core::StagedStep* staged = rig.Find(stream, put * stride);
    if (staged == nullptr || core::PutsWait(*staged)) return false;
    const Slice whole{put++ * stride, 0, 0, declaration.arrays[0].shape[0]};
    return !rig.Apply(stream, rig.Store(stream, whole)).error;
  }
  void RunAhead() {
    while (TryPut()) {
    }
  }
  void Open(Step step) { rig.Apply(stream, core::Pin{step * stride, {"analysis", 0}, Token{1}}); }
  void Release() { rig.Apply(stream, core::Release{released++ * stride, {"analysis", 0}}); }
  // It keeps each step until it has so many open.
  bool GoesOn(Step steps, Step at_once) {
    for (const Step end = put + steps; put < end;) {
      if (!TryPut()) return false;
      Open(put - 1);
      if (put - released == at_once) Release();
    }
    return true;
  }
  [[nodiscard]] core::Wait Wait() const {
    return core::Waits(rig.state()).Of(*rig.Find(stream, put * stride));
  }
  [[nodiscard]] std::int64_t Held() const {
    return core::HeldBy(rig.state(), rig.StreamOf(stream));
  }
};

void SetQuota(Rig& rig, const std::string& streams, const Quota& quota) {
  ASSERT_FALSE(rig.Apply(core::SetQuota{streams, quota}).error);
}

TEST(Window, OutlastsAStoppedReaderAndANewcomerOfAnySize) {
  for (std::uint64_t bytes = kMiB; bytes <= 120 * kMiB; bytes += kMiB) {
    Rig rig({.nodes = 10});
    Program pairs{rig, "pairs", WindowOf(2 * kMiB)};
    pairs.stride = bytes / kMiB % 2 == 0 ? 1 : 10;
    ASSERT_TRUE(pairs.GoesOn(3, 2));
    Program{rig, "stopped", WindowOf(4 * kMiB)}.RunAhead();
    for (const char* name : {"new", "newer"}) Program{rig, name, WindowOf(bytes)}.RunAhead();
    EXPECT_TRUE(pairs.GoesOn(10, 2)) << "beside steps of " << bytes / kMiB << " MiB";
  }
}

TEST(Window, HoldsTwoStepsThatNobodyHasOpened) {
  for (std::uint64_t bytes = kMiB; bytes <= 40 * kMiB; bytes += kMiB) {
    Rig rig({.nodes = 10});
    Program ice{rig, "ice", WindowOf(8 * kMiB)};
    ASSERT_TRUE(ice.GoesOn(1, 1));
    Program{rig, "stopped", WindowOf(4 * kMiB)}.RunAhead();
    for (const char* name : {"new", "newer"}) Program{rig, name, WindowOf(bytes)}.RunAhead();
    EXPECT_TRUE(ice.TryPut() && ice.TryPut()) << bytes / kMiB << " MiB: " << ice.Wait().words;
  }
}

TEST(Window, OutlastsSmallNewcomersThatUseUpTheReserve) {
  for (const NodeId nodes : {3, 5, 10}) {
    Rig rig({.nodes = nodes});
    Program pairs{rig, "pairs", WindowOf(2 * kMiB)};
    ASSERT_TRUE(pairs.GoesOn(3, 2));
    Program{rig, "stopped", WindowOf(kMiB)}.RunAhead();
    int started = 0;
    while (Program{rig, std::to_string(started), WindowOf(300 * kKiB)}.TryPut()) ++started;
    EXPECT_GT(started, 10);
    EXPECT_TRUE(pairs.GoesOn(20, 2)) << "on " << nodes << " nodes";
  }
}

TEST(Window, OfARunningModelOutlastsAStepThatExpiresBeforeItsFirstPut) {
  Rig rig({.nodes = 10});
  rig.clients.sessions = {SessionId{1}};
  Declaration declaration = WindowOf(30 * kMiB);
  declaration.fill_timeout = 1s;
  ASSERT_TRUE((Program{rig, "model", declaration}.GoesOn(1, 1)));
  const core::SetWriter writer{0, Token{1}, SessionId{1}, {}, "host", rig.state().index};
  ASSERT_FALSE(rig.Apply("model", writer).error);
  rig.Apply("model", DeclareOf(1, declaration));
  rig.Advance(3s);
  ASSERT_TRUE(rig.Find("model", 1)->fill.expired);
  for (int other = 0; Program{rig, std::to_string(other), WindowOf(4 * kMiB)}.TryPut(); ++other) {
    rig.Apply(std::to_string(other), core::CloseStream{});
  }
  rig.Apply("model", DeclareOf(1, declaration));
  EXPECT_TRUE(rig.Find("model", 1)->has_room());
}

TEST(Window, OfAStreamWithEmptyStepsIsNothing) {
  Rig rig;
  rig.Apply("empty", DeclareOf(7, WindowOf(0)));
  Program{rig, "backlog", WindowOf(kMiB)}.RunAhead();
  rig.Apply("empty", DeclareOf(9, WindowOf(0)));
  EXPECT_TRUE(rig.Find("empty", 9)->has_room());
  EXPECT_EQ(core::Grants(rig.state()).OwedTo("empty"), 0);
}

TEST(Window, OfANewcomerGetsWhatABacklogFrees) {
  Rig rig({.nodes = 10});
  Program backlog{rig, "backlog", WindowOf(4 * kMiB)};
  backlog.RunAhead();
  Program newcomer{rig, "new", WindowOf(60 * kMiB)};
  while (!newcomer.TryPut()) {
    ASSERT_THAT(newcomer.Wait().words, HasSubstr("declare its first step before a backlog grows"));
    backlog.Release();
    ASSERT_FALSE(backlog.TryPut());
  }
  EXPECT_GT(backlog.put - backlog.released, 10);
}

TEST(Window, ThatIsDeclaredOutlastsAnyOtherStreams) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    sim::Rng rng(seed);
    Rig rig({.nodes = rng.OneOf<NodeId>({3, 5, 10})});
    const auto steps = static_cast<std::uint32_t>(rng.Between(1, 8));
    Program declared{rig, "declared", WindowOf(kMiB, steps)};
    declared.stride = rng.OneOf({1, 10});
    ASSERT_TRUE(declared.GoesOn(1, 1));
    std::vector<Program> others;
    for (int turn = 0; turn < 300; ++turn) {
      if (others.empty() || rng.Percent(10)) {
        const std::uint64_t bytes = rng.Between(1, rng.OneOf({4U, 200U})) * 100 * kKiB;
        others.push_back({rig, std::to_string(turn), WindowOf(bytes, rng.OneOf({0, 0, 3}))});
      }
      Program& other = rng.Pick(others);
      other.TryPut();
      if (other.released < other.put && rng.Percent(10)) other.Release();
      if (rng.Percent(10)) {
        const bool opens = rng.Percent(50);
        for (std::uint32_t step = 0; step < steps; ++step) {
          ASSERT_TRUE(opens ? declared.GoesOn(1, steps) : declared.TryPut()) << "seed " << seed;
        }
        while (declared.released < declared.put) declared.Release();
      }
    }
  }
}

TEST(Window, ThatIsDeclaredIsGrantedBeforeItsStreamStarts) {
  Rig rig({.nodes = 10});
  Program backlog{rig, "backlog", WindowOf(4 * kMiB)};
  backlog.RunAhead();
  Program late{rig, "late", WindowOf(4 * kMiB, 12)};
  ASSERT_FALSE(late.TryPut());
  EXPECT_THAT(late.Wait().words, HasSubstr("its window of 12 steps needs"));
  while (!late.TryPut()) backlog.Release();
  backlog.RunAhead();
  late.Open(0);
  EXPECT_TRUE(late.GoesOn(30, 12));
}

TEST(Window, ThatMemoryCannotHoldIsRefusedAtOnce) {
  Rig rig({.nodes = 10});
  const core::Outcome outcome = rig.Apply("s", DeclareOf(0, WindowOf(40 * kMiB, 4)));
  ASSERT_TRUE(outcome.error);
  EXPECT_EQ(outcome.error->code, Code::kTooLarge);
  EXPECT_THAT(outcome.error->message, HasSubstr("it declares 4 open steps"));
  EXPECT_FALSE(rig.Apply("s", DeclareOf(0, WindowOf(40 * kMiB, 3))).error);
}

TEST(Window, ThatWasEstimatedTooLowSaysWhatToDeclare) {
  Rig rig({.nodes = 10});
  Program ice{rig, "ice", WindowOf(4 * kMiB)};
  ASSERT_TRUE(ice.GoesOn(1, 20));
  Program ocean{rig, "ocean", WindowOf(4 * kMiB)};
  ocean.RunAhead();
  ASSERT_FALSE(ice.GoesOn(12, 20));
  core::Waits waits(rig.state());
  const std::optional<Error> advice = waits.WhatToDeclare(*rig.Find("ice", ice.put));
  ASSERT_TRUE(advice);
  EXPECT_THAT(advice->message, HasSubstr(fmt::format("Declare open_steps of {}", ice.put + 1)));
  EXPECT_FALSE(waits.WhatToDeclare(*rig.Find("ocean", ocean.put)));
}

TEST(Window, AlsoIfFlashHasRoomButNoStepCouldGoThere) {
  Rig rig({.nodes = 10, .flash_bytes = kGiB});
  Program ice{rig, "ice", WindowOf(4 * kMiB)};
  ASSERT_TRUE(ice.GoesOn(1, 20));
  for (Step step = 0;; ++step) {
    rig.Apply("unsealed", DeclareOf(step, WindowOf(4 * kMiB)));
    if (rig.Apply("unsealed", rig.Store("unsealed", {step, 0, 0, 4 * kMiB, false})).error) break;
  }
  ASSERT_FALSE(ice.GoesOn(12, 20));
  EXPECT_TRUE(core::Waits(rig.state()).WhatToDeclare(*rig.Find("ice", ice.put)));
}

TEST(Window, NamesASkippedStepThatStillStandsInLine) {
  Rig rig({.nodes = 10});
  Program{rig, "backlog", WindowOf(4 * kMiB)}.RunAhead();
  ASSERT_FALSE((Program{rig, "s", WindowOf(60 * kMiB)}.TryPut()));
  Program next{rig, "s", WindowOf(kMiB), 1};
  ASSERT_FALSE(next.TryPut());
  EXPECT_THAT(next.Wait().words, HasSubstr("step 0 comes first, so abort that"));
  rig.Apply("s", core::Abort{0});
  EXPECT_TRUE(next.TryPut());
}

TEST(Window, IsTakenInTurnsIfMemoryDoesNotHoldAStepOfEachStream) {
  Rig rig({.nodes = 10});
  std::vector<Program> members;
  for (int member = 0; member < 12; ++member) {
    members.push_back({rig, std::to_string(member), WindowOf(20 * kMiB)});
  }
  for (int turn = 0; turn < 60; ++turn) {
    for (Program& member : members) {
      if (member.released < member.put) member.Release();
      member.TryPut();
    }
  }
  for (const Program& member : members) EXPECT_GE(member.put, 15) << member.stream;
}

// One reader takes each step across all members, which lag it by turns.
TEST(Window, OfEachMemberOfAnEnsembleIsThereBesideAGreedyNeighbour) {
  Rig rig({.nodes = 24, .memory_bytes = 32 * kMiB, .ledger_bytes = kGiB});
  std::vector<Program> members;
  for (int member = 0; member < 155; ++member) {
    members.push_back({rig, fmt::format("member{}", member), WindowOf(kMiB)});
    ASSERT_TRUE(members.back().TryPut());
  }
  Program greedy{rig, "greedy", WindowOf(3 * kMiB)};
  for (int step = 0; step < 4; ++step) {
    for (Program& member : members) {
      greedy.RunAhead();
      ASSERT_TRUE(member.TryPut()) << member.stream << " at step " << member.put;
    }
    for (Program& member : members) member.Release();
  }
  EXPECT_GT(greedy.put, 20);
  EXPECT_GE(core::FreeRoom(rig.state()).safe, 0);
}

constexpr RigOptions kLendingWithFlash{
    .nodes = 5, .flash_bytes = kGiB, .ledger_bytes = 2 * kMiB, .lends = true};

// Each step's records, which never go to flash, take far more than its data.
void PileUpRecords(Program& backlog, const std::function<void()>& meanwhile) {
  for (int refusals = 0; refusals < 5 && !testing::Test::HasFailure();) {
    backlog.declaration.arrays.resize(1);
    for (int array = 0; array < 8; ++array) {
      auto empty = backlog.declaration.arrays[0];
      empty.name = fmt::format("{}-{:0>200}", array, backlog.put);
      empty.shape = {0};
      backlog.declaration.arrays.push_back(empty);
    }
    refusals = backlog.TryPut() ? 0 : refusals + 1;
    if (refusals == 0 && backlog.put % 20 != 0) continue;
    backlog.rig.Advance(1s);
    meanwhile();
  }
  EXPECT_GT(backlog.rig.state().backlog_loan_bytes, 0);
}

TEST(Window, IsNotLentForTheRecordsOfAnotherStreamsBacklog) {
  Rig rig(kLendingWithFlash);
  Program ice{rig, "ice", WindowOf(4 * kMiB, 6)};
  Program ocean{rig, "ocean", WindowOf(64)};
  ASSERT_TRUE(ice.GoesOn(1, 1));
  PileUpRecords(ocean, [&] { EXPECT_TRUE(ice.GoesOn(1, 1)) << ice.Wait().words; });
  EXPECT_GE(core::FreeRoom(rig.state()).safe, core::Grants(rig.state()).OwedTo("ice"));
  EXPECT_TRUE(ice.GoesOn(12, 6)) << ice.Wait().words;
}

TEST(Quota, CountsWhatABacklogsRecordsBorrowAndStillLeavesEachItsWindow) {
  constexpr std::uint64_t kCap = 16 * kMiB;
  Rig rig(kLendingWithFlash);
  SetQuota(rig, "m*", {.memory_bytes = kCap});
  Program read{rig, "m1", WindowOf(kMiB, 3)};
  Program unread{rig, "m2", WindowOf(64)};
  ASSERT_TRUE(read.GoesOn(1, 1));
  PileUpRecords(unread, [] {});
  EXPECT_TRUE(read.GoesOn(6, 3)) << read.Wait().words;

  const std::uint64_t lent = rig.state().backlog_loan_bytes * kLendingWithFlash.nodes;
  EXPECT_LE(lent + read.Held() + unread.Held(), kCap);
  EXPECT_GE(core::StatusOfQuotas(rig.state()).at(0).memory_used, lent / 10 * 9);
  Program newcomer{rig, "land", WindowOf(24 * kMiB)};
  EXPECT_TRUE(newcomer.TryPut()) << newcomer.Wait().words;
}

TEST(Quota, CapsAStreamUntilItIsRemoved) {
  Rig rig({.nodes = 10});
  SetQuota(rig, "ocean", {.memory_bytes = 20 * kMiB});
  Program ocean{rig, "ocean", WindowOf(4 * kMiB)};
  Program oceans{rig, "oceans", WindowOf(4 * kMiB)};
  ocean.RunAhead();
  EXPECT_EQ(ocean.put, 4);
  EXPECT_EQ(ocean.Wait().cause, WaitCause::kQuota);
  oceans.RunAhead();
  EXPECT_GT(oceans.put, 20);

  while (oceans.released < oceans.put) oceans.Release();
  SetQuota(rig, "ocean", {});
  ocean.RunAhead();
  EXPECT_GT(ocean.put, 20);
}

TEST(Quota, OfAPrefixIsSharedAndLeavesEachItsWindow) {
  Rig rig({.nodes = 10});
  SetQuota(rig, "m*", {.memory_bytes = 40 * kMiB});
  Program first{rig, "m1", WindowOf(4 * kMiB)};
  Program second{rig, "m2", WindowOf(4 * kMiB)};
  Program third{rig, "m3", WindowOf(4 * kMiB)};
  ASSERT_TRUE(first.GoesOn(1, 1));
  second.RunAhead();
  third.RunAhead();
  EXPECT_TRUE(first.GoesOn(10, 2) && first.TryPut());
  EXPECT_LE(first.Held() + second.Held() + third.Held(), 40 * kMiB);
  EXPECT_GE(second.put, 5);
  // One that waits under its cap holds no other stream's backlog up.
  Program other{rig, "other", WindowOf(4 * kMiB)};
  other.RunAhead();
  EXPECT_GT(other.put, 15);
}

TEST(Quota, RefusesAStepThatCouldNeverFitUnderIt) {
  Rig rig({.nodes = 10});
  SetQuota(rig, "s*", {.memory_bytes = 4 * kMiB});
  const core::Outcome outcome = rig.Apply("sea", DeclareOf(0, WindowOf(4 * kMiB)));
  ASSERT_TRUE(outcome.error);
  EXPECT_EQ(outcome.error->code, Code::kTooLarge);
  EXPECT_THAT(outcome.error->message, HasSubstr("the quota of 's*' allows 4 MiB"));
}

TEST(Quota, LetsABacklogGoOnThroughFlashAsFarAsThatIsCapped) {
  Rig rig({.nodes = 10, .flash_bytes = kGiB});
  SetQuota(rig, "ocean", {.memory_bytes = 20 * kMiB, .flash_bytes = 30 * kMiB});
  Program ice{rig, "ice", WindowOf(4 * kMiB)};
  for (int step = 0; step < 4; ++step) ASSERT_TRUE(ice.TryPut());
  Program ocean{rig, "ocean", WindowOf(4 * kMiB)};
  for (int turn = 0; turn < 20; ++turn) {
    ocean.RunAhead();
    ASSERT_LE(ocean.Held(), 20 * kMiB);
    rig.Advance(1s);
  }
  EXPECT_GE(ocean.put, 9);
  EXPECT_LE(core::StatusOfQuotas(rig.state()).at(0).flash_used, 30 * kMiB);
  for (Step step = 0; step < 4; ++step) EXPECT_FALSE(rig.Find("ice", step)->evicted());
}

// Many streams under one quota each put a step, for which earlier ones must go to flash.
void ExpectEachNewStreamToGetRoom(Rig& rig) {
  SetQuota(rig, "m*", {.memory_bytes = 20 * kMiB});
  for (std::uint64_t member = 0; member < 40; ++member) {
    Program next{rig, fmt::format("m{}", member), WindowOf((member % 8 == 7 ? 12 : 2) * kMiB)};
    for (Duration waited{}; !next.TryPut(); waited += 100ms) {
      ASSERT_LT(waited, 4s) << next.stream << ": " << next.Wait().words;
      rig.Advance(100ms);
    }
  }
}

TEST(Quota, IsNotTakenUpByWhatADeadNodeCannotSpill) {
  Rig rig({.nodes = 10, .flash_bytes = kGiB});
  for (const char* name : {"ma", "mb", "mc", "md", "me", "mf", "mg"}) {
    ASSERT_TRUE((Program{rig, name, WindowOf(2 * kMiB)}.TryPut()));
  }
  rig.silent = {8, 9};
  rig.Advance(20s);
  ASSERT_TRUE(rig.state().nodes[8].dead && rig.state().nodes[9].dead);
  ExpectEachNewStreamToGetRoom(rig);
}

TEST(Quota, WaitsForNoSpillOfAStreamOutsideIt) {
  Rig rig({.nodes = 10, .flash_bytes = kGiB});
  ASSERT_TRUE((Program{rig, "other", WindowOf(kMiB)}.TryPut()));
  rig.Apply(core::StepCommand{rig.Find("other", 0)->generation, core::CopyAhead{}});
  ExpectEachNewStreamToGetRoom(rig);
}

TEST(Quota, IsNotUndoneByALateRepeat) {
  Rig rig;
  const core::SetQuota first{"s", {.memory_bytes = kMiB}, rig.state().index};
  ASSERT_FALSE(rig.Apply(first).error);
  EXPECT_FALSE(rig.Apply(first).error);
  SetQuota(rig, "s", {});
  EXPECT_TRUE(rig.Apply(first).error);
  EXPECT_TRUE(rig.state().quotas.empty());
}

}  // namespace
}  // namespace sluice::test
