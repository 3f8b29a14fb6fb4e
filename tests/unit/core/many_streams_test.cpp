// Admission where streams are so many that only some entries deal. See core/admission/deal_pace.h.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/admission/deal_pace.h"
#include "core/cluster/room.h"
#include "unit/core/followed.h"

namespace sluice::test {
namespace {

class ManyStreams : public testing::TestWithParam<bool> {
 protected:
  static constexpr std::size_t kMembers = 400;

  ManyStreams() {
    if (GetParam()) rig_.Apply(core::SetQuota{"member-*", {.memory_bytes = 30 * kMiB}});
    for (std::size_t number = 0; number < kMembers; ++number) {
      Followed& member = members_.emplace_back(
          Followed{rig_, fmt::format("member-{}", number), StepOf((1 + number % 3) * kMiB)});
      member.declaration.fill_timeout = 1h;
      member.Must(DeclareOf(0, member.declaration));
    }
  }

  // Each member that has room puts its step, and declares the next before that one is released.
  void LetAllRun(std::vector<Step>& steps) {
    for (std::size_t number = 0; number < kMembers; ++number) {
      Followed& member = members_[number];
      Step& step = steps[number];
      if (!member.rig.Find(member.name, step)->has_room()) continue;
      ASSERT_TRUE(member.Puts(step, step + 1));
      member.Must(DeclareOf(step + 1, member.declaration));
      member.Must(core::Release{step++, {"analysis"}});
    }
  }

  Rig rig_;
  std::vector<Followed> members_;
};

TEST_P(ManyStreams, TakeTurnsThoughEachWouldKeepItsRoom) {
  std::vector<Step> steps(kMembers);
  for (int round = 0; round < 400 && std::ranges::min(steps) < 2; ++round) {
    LetAllRun(steps);
    rig_.Advance(100ms);
  }
  EXPECT_GE(std::ranges::min(steps), 2);
  const std::uint64_t most = GetParam() ? 30 * kMiB : 80 * kMiB;
  EXPECT_LE(rig_.state().promised_bytes, most);
}

TEST_P(ManyStreams, GetFreedRoomWithNoFurtherCallAndThenLeaveTheLeaderIdle) {
  rig_.Advance(1s);
  EXPECT_FALSE(core::AwaitsDeal(rig_.state()));
  std::vector<core::Command> ends;
  for (const Followed& member : members_) {
    if (rig_.Find(member.name, 0)->has_room())
      ends.push_back(rig_.About(member.name, core::Abort{0}));
  }
  const std::size_t waiting = rig_.state().line->size();
  rig_.Apply(core::DealRoom{});
  rig_.Apply(std::move(ends));
  ASSERT_EQ(rig_.state().line->size(), waiting);
  rig_.Advance(1s);
  EXPECT_LT(rig_.state().line->size(), waiting);
  EXPECT_FALSE(core::AwaitsDeal(rig_.state()));
}

TEST(ManyStreamsBesideABacklog, GoOnInTheirWindowsWithoutAWait) {
  Rig rig({.nodes = 24, .memory_bytes = 96 * kMiB, .ledger_bytes = kGiB});
  std::vector<Followed> members;
  const auto puts_in_time = [&](const Followed& model, Step step) {
    if (model.Puts(step, step + 1)) return true;
    rig.Advance(100ms);
    return model.Puts(step, step + 1);
  };
  for (int number = 0; number < 400; ++number) {
    members.push_back({rig, fmt::format("member-{}", number), StepOf(kMiB)});
    ASSERT_TRUE(puts_in_time(members.back(), 0));
  }
  const Followed greedy{rig, "greedy", StepOf(12 * kMiB)};
  Step backlog = 0;
  while (puts_in_time(greedy, backlog)) ++backlog;
  EXPECT_GT(backlog, 20);
  for (Step step = 1; step < 4; ++step) {
    for (const Followed& member : members) {
      ASSERT_TRUE(member.Puts(step, step + 1)) << member.name << " at step " << step;
      member.Must(core::Release{step - 1, {"analysis"}});
    }
  }
  EXPECT_FALSE(puts_in_time(greedy, backlog));
  EXPECT_GE(core::FreeRoom(rig.state()).safe, 0);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutAQuota, ManyStreams, testing::Bool());

}  // namespace
}  // namespace sluice::test
