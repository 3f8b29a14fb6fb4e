// A combination of commits means what its commits do, in fewer bytes.
#include "protocol/combined_commits.h"

#include <gtest/gtest.h>

#include "scenarios/rig.h"
#include "sim/fakes/rng.h"

namespace sluice::test {
namespace {

using Commands = std::vector<core::Command>;

core::Commit& CommitOf(core::Command& command) {
  return std::get<core::Commit>(std::get<core::StreamCommand>(command).action);
}

Commands Separated(const Commands& commands) {
  Commands separated;
  for (const core::Command& command : commands) {
    const auto* combined = std::get_if<core::CombinedCommits>(&command);
    if (combined == nullptr) {
      separated.push_back(command);
      continue;
    }
    for (const auto& put : combined->puts) separated.emplace_back(core::Separate(*combined, put));
  }
  return separated;
}

class CombinedCommits : public testing::Test {
 protected:
  static constexpr Rank kRanks = 100;

  CombinedCommits() {
    rig_.Apply("sst", DeclareOf(0, StepOf(kRanks * 10, kRanks)));
    for (Rank rank = 0; rank < kRanks; ++rank) {
      commits_.emplace_back(
          rig_.About("sst", rig_.Store("sst", {0, rank, rank * 10, rank * 10 + 10})));
      CommitOf(commits_.back()).as_of = rig_.state().index;
    }
  }

  Rig rig_;
  Commands commits_;
};

TEST_F(CombinedCommits, CompleteAStepInFewerBytes) {
  const Commands combined = core::Combine(commits_);
  ASSERT_EQ(combined.size(), 1);
  EXPECT_LT(Encode(combined).size(), Encode(commits_).size());
  rig_.Apply(combined);
  EXPECT_TRUE(rig_.Find("sst", 0)->complete());
}

TEST_F(CombinedCommits, HaveAnOutcomeEach) {
  CommitOf(commits_[40]).receipts.clear();  // Its neighbours have receipts from the same nodes.
  commits_.emplace_back(core::Barrier{});
  core::Ledger ledger;
  ASSERT_TRUE(ledger.Restore(rig_.ledger().Snapshot()));
  const core::Batch batch{Incarnation{7}, 1, core::Combine(commits_)};
  const core::Applied applied = ledger.ApplyEntry(core::EntryOf({Encode(batch)}), batch.origin);
  const std::vector<core::Outcome>& outcomes = applied.answered.at(0).outcomes;
  ASSERT_EQ(outcomes.size(), kRanks + 1);
  for (Rank rank = 0; rank < kRanks; ++rank) {
    EXPECT_EQ(outcomes[rank].error.has_value(), rank == 40) << rank;
  }
}

TEST_F(CombinedCommits, LoseNothingOfCommitsThatDiffer) {
  const std::vector<std::function<void(core::Command&)>> changes{
      [](auto& command) { command = core::Barrier{}; },
      [](auto& command) { std::get<core::StreamCommand>(command).stream = "ice"; },
      [](auto& command) { ++std::get<core::StreamCommand>(command).epoch; },
      [](auto& command) { ++CommitOf(command).step; },
      [](auto& command) { CommitOf(command).seal = false; },
      [](auto& command) { CommitOf(command).generation = Generation{99}; },
      [](auto& command) { CommitOf(command).layout.reset(); },
      [](auto& command) { CommitOf(command).layout.value().body.reset(); },
      [](auto& command) { CommitOf(command).placement.reset(); },
      [](auto& command) { CommitOf(command).receipts.at(0).incarnation = Incarnation{99}; },
      [](auto& command) { ++CommitOf(command).as_of; },
      [](auto& command) { ++CommitOf(command).declared; },
      [](auto& command) {
        CommitOf(command).checked = Digest{1, 2};
      },
      [](auto& command) { CommitOf(command).shared[0] = Bytes(4); },
      [](auto& command) { CommitOf(command).lists_lost = true; },
      [](auto& command) { ++CommitOf(command).author.tenure; },
      [](auto& command) { ++CommitOf(command).spent_ms; },
      [](auto& command) { ++CommitOf(command).fixed.emplace().earlier; },
      [](auto& command) { ++CommitOf(command).fixed.emplace().counts[0].cells; },
      [](auto& command) { CommitOf(command).author.run = "a"; }};
  static_assert(boost::pfr::tuple_size_v<core::Commit> == 16, "a new field needs a change above");
  sim::Rng rng(1);
  for (int trial = 0; trial < 50; ++trial) {
    Commands commands = commits_;
    for (core::Command& command : commands) {
      if (rng.Percent(30)) changes[rng.Below(changes.size())](command);
    }
    const Commands combined = core::Combine(commands);
    EXPECT_LT(combined.size(), commands.size());
    EXPECT_EQ(Encode(Separated(combined)), Encode(commands));
  }
}

}  // namespace
}  // namespace sluice::test
