// A replica whose state has come to differ from the others', as a bad build or bad memory would do.
#include <gtest/gtest.h>

#include "base/periods.h"
#include "node/replication/hash_votes.h"
#include "node/replication/standing_note.h"
#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

core::State& StateOf(const Machine& machine) {
  return const_cast<core::State&>(machine.node->ledger().state());
}

// The leader, the other voters and a node with no vote each take their turn.
TEST(ReplicaChecker, AReplicaThatDiffersIsReloadedWhileStepsGoOn) {
  Rig rig(PlanFor(6, 1000), 1);
  for (const Machine& odd : rig.cluster.machines()) {
    const Step read = rig.StepsRead();
    ASSERT_TRUE(rig.Await([&] { return rig.StepsRead() > read + 2; }, 10s));
    const core::State& sound = StateOf(rig.cluster.machines()[(odd.id + 1) % 6]);
    StateOf(odd).nodes[0].times_declared_dead = 7;
    ASSERT_TRUE(rig.world.RunUntil(
        [&] {
          return StateOf(odd).nodes[0].times_declared_dead == sound.nodes[0].times_declared_dead;
        },
        3s));
    EXPECT_EQ(sound.nodes[0].times_declared_dead, 0);
  }
}

TEST(ReplicaChecker, AReplicaThatDiffersAnswersNobodyUntilItIsReloaded) {
  Users users;
  User user = users.Connect("user");
  const User::WriterPtr writer = user.OpenWriter("s");
  user.Put(writer, 0);
  users.Pass(3s);
  const Machine& gateway = user.Gateway();
  // The first put is compared at once, and the second a period later.
  user.Put(writer, 1);
  users.Pass(200ms);
  user.Put(writer, 2);
  StateOf(gateway).streams.at("s").history.given_up.insert(0);
  ASSERT_TRUE(users.world.RunUntil([&] { return !gateway.node->View().has_quorum; }, 3s));
  const auto opened = user.StartOpen(User::OpenReader("s"), 0);
  EXPECT_TRUE(test::Ok(user.Wait(opened)));
  users.Pass(2s);
  EXPECT_TRUE(gateway.node->View().has_quorum);
}

// The third voter is down, and one of the others has a flipped bit.
class Tie : public testing::TestWithParam<NodeId> {
 protected:
  void SetUp() override {
    users_.cluster.Kill(third_);
    users_.Pass(7s);
    user_.emplace(users_.world, users_.cluster, "user");
  }

  void Damage() { StateOf(odd_).nodes[0].times_declared_dead = 7; }
  static bool Damaged(const Machine& machine) {
    return StateOf(machine).nodes[0].times_declared_dead == 7;
  }
  static bool Answers(const Machine& machine) { return machine.node->View().has_quorum; }
  void Compare() {
    const auto call = user_->Start(1s, &client::Session::Administer, "s", wire::Rewind{0});
    users_.Pass(10s);
  }
  // After a failed write, the copy on disk is written anew from memory.
  void DamageTheCopyToo() {
    odd_.disk.ledger.faults().capacity_bytes = 0;
    user_->GetStatus();
    users_.Pass(5s);
    Damage();
    odd_.disk.ledger.faults() = {};
    users_.Pass(3s);
  }
  void ExpectNoAnswers() {
    EXPECT_FALSE(users_.world.RunUntil([&] { return Answers(sound_) || Answers(odd_); }, 10s));
    EXPECT_FALSE(Damaged(sound_));
  }
  // The third returns with nothing, and takes the state of one of the two.
  void TieAndCopy() {
    DamageTheCopyToo();
    Compare();
    third_.disk = users_.cluster.BlankDisk();
    users_.cluster.Start(third_);
    ExpectNoAnswers();
  }
  void Restart(Machine& machine) {
    users_.cluster.Kill(machine);
    users_.cluster.Start(machine);
  }
  void RebootEveryHost() {
    for (Machine& machine : users_.cluster.machines()) users_.cluster.CutPower(machine);
    for (Machine& machine : users_.cluster.machines()) users_.cluster.Start(machine);
  }
  void ExpectNoAnswersFrom(const std::vector<const Machine*>& machines) {
    const auto answers = [](const Machine* machine) { return Answers(*machine); };
    EXPECT_FALSE(
        users_.world.RunUntil([&] { return std::ranges::any_of(machines, answers); }, 20s));
  }
  void ExpectTheOperatorToSettleIt() {
    users_.cluster.Kill(odd_);
    ExpectNoAnswersFrom({&sound_, &third_});
    user_->AcceptLoss();
    ExpectMended({&sound_, &third_});
    users_.cluster.Start(odd_);
    ExpectMended({&odd_, &sound_, &third_});
  }
  void ExpectMended(const std::vector<const Machine*>& machines) {
    users_.Pass(15s);
    for (const Machine* machine : machines) {
      EXPECT_FALSE(Damaged(*machine)) << machine->id;
      EXPECT_TRUE(Answers(*machine)) << machine->id;
    }
    user_->Administer("t", wire::Rewind{0});
  }

  Users users_;
  Machine& odd_ = users_.cluster.machines()[GetParam() % 3];
  Machine& sound_ = users_.cluster.machines()[(GetParam() + 1 + GetParam() / 3) % 3];
  Machine& third_ = users_.cluster.machines()[3 - odd_.id - sound_.id];
  std::optional<User> user_;
};

INSTANTIATE_TEST_SUITE_P(Places, Tie, testing::Range<NodeId>(0, 6));

TEST_P(Tie, IsSettledByTheCopiesOnDisk) {
  Damage();
  Compare();
  ExpectMended({&odd_, &sound_});
}

TEST_P(Tie, WaitsForTheThirdIfTheCopyIsDamagedToo) {
  DamageTheCopyToo();
  Compare();
  ExpectNoAnswers();
  const auto status = user_->Wait(user_->Start(5s, &client::Session::GetStatus));
  EXPECT_TRUE(test::FailsWith(status, Code::kUnavailable, "nothing shows yet which is right"));
  users_.cluster.Start(third_);
  ExpectMended({&odd_, &sound_, &third_});
}

TEST_P(Tie, IsNotSettledByAThirdThatCopiesOneOfThem) {
  TieAndCopy();
  sound_.process->Pause();
  EXPECT_FALSE(users_.world.RunUntil([&] { return Answers(odd_) || Answers(third_); }, 4s));
  sound_.process->Resume();
  ExpectNoAnswers();
  ExpectTheOperatorToSettleIt();
}

TEST_P(Tie, IsNotSettledByTheSilenceOfTheSoundNode) {
  TieAndCopy();
  sound_.process->Pause();
  ExpectNoAnswersFrom({&odd_, &third_});
  sound_.process->Resume();
  ExpectNoAnswers();
  ExpectTheOperatorToSettleIt();
}

TEST_P(Tie, IsNotSettledByARestartOfTheThirdThatCopied) {
  TieAndCopy();
  Restart(third_);
  ExpectNoAnswersFrom({&odd_, &sound_, &third_});
  ExpectTheOperatorToSettleIt();
}

TEST_P(Tie, IsNotSettledByARestartOfTheThirdAsSoonAsItHasCopied) {
  DamageTheCopyToo();
  Compare();
  third_.disk = users_.cluster.BlankDisk();
  users_.cluster.Start(third_);
  ASSERT_TRUE(users_.world.RunUntil([&] { return StateOf(third_).index != 0; }, 10s));
  Restart(third_);
  ExpectNoAnswers();
  ExpectTheOperatorToSettleIt();
}

TEST_P(Tie, IsNotSettledByARestartOfTheThirdWithoutItsNote) {
  TieAndCopy();
  users_.cluster.Kill(third_);
  test::Must(third_.disk.ledger.Remove(node::StandingNote::kName));
  users_.cluster.Start(third_);
  ExpectNoAnswersFrom({&odd_, &sound_, &third_});
  ExpectTheOperatorToSettleIt();
}

TEST_P(Tie, IsNotForgottenWhenTheOthersRestartWithoutTheSoundNode) {
  TieAndCopy();
  users_.cluster.Kill(sound_);
  Restart(odd_);
  Restart(third_);
  ExpectNoAnswersFrom({&odd_, &third_});
}

TEST_P(Tie, IsNotSettledWhileTheSoundNodeIsDown) {
  TieAndCopy();
  users_.cluster.Kill(sound_);
  ExpectNoAnswersFrom({&odd_, &third_});
  users_.cluster.Start(sound_);
  ExpectNoAnswersFrom({&odd_, &sound_, &third_});
  ExpectTheOperatorToSettleIt();
}

TEST_P(Tie, LeavesTheSoundStateToChooseAfterRebootsOfEveryHost) {
  TieAndCopy();
  for (int reboot = 0; reboot < 2; ++reboot) {
    RebootEveryHost();
    ExpectNoAnswersFrom({&odd_, &sound_, &third_});
  }
  ExpectTheOperatorToSettleIt();
}

TEST_P(Tie, LeavesTheSoundStateToChooseIfTheDamagedHostStaysOffAfterAReboot) {
  TieAndCopy();
  RebootEveryHost();
  ExpectTheOperatorToSettleIt();
}

// The others restart, so that they have no entries left to send it.
TEST_P(Tie, LeavesTheSoundStateAndItsStepsToChooseAfterItFellTooFarBehind) {
  const User::WriterPtr writer = user_->OpenWriter("kept");
  user_->Put(writer, 0);
  TieAndCopy();
  users_.cluster.CutPower(sound_);
  ExpectNoAnswersFrom({&odd_, &third_});
  Restart(third_);
  Restart(odd_);
  users_.cluster.Start(sound_);
  ExpectNoAnswersFrom({&odd_, &sound_, &third_});
  ExpectTheOperatorToSettleIt();
  EXPECT_TRUE(StateOf(third_).streams.at("kept").steps.live.contains(0));
  user_->Put(writer, 1);
}

TEST_P(Tie, WarnsIfOnlyCopiesAreLeft) {
  TieAndCopy();
  users_.cluster.CutPower(sound_);
  sound_.disk = users_.cluster.BlankDisk();
  users_.cluster.Start(sound_);
  ExpectNoAnswersFrom({&odd_, &sound_, &third_});
  users_.cluster.Kill(odd_);
  ExpectNoAnswersFrom({&sound_, &third_});
  const auto status = user_->Wait(user_->Start(5s, &client::Session::GetStatus));
  EXPECT_TRUE(test::FailsWith(status, Code::kUnavailable, "may be of the damaged ledger"));
}

TEST_P(Tie, IsNotSettledByConsentWhileEveryPartyRuns) {
  TieAndCopy();
  EXPECT_TRUE(test::FailsWith(user_->Wait(user_->Start(5s, &client::Session::AcceptLoss)),
                              Code::kUnavailable, "stop the node whose memory has failed"));
  sound_.process->Pause();
  ExpectNoAnswersFrom({&odd_, &third_});
}

// The third voter has copied the odd one, and the two have agreed while the sound one was dead.
class CopyOfOne : public Tie {
 protected:
  // The third falls so far behind that only a snapshot helps it.
  void SetUp() override {
    user_.emplace(users_.world, users_.cluster, "user");
    const User::WriterPtr writer = user_->OpenWriter("backlog");
    third_.process->Pause();
    const User::ReaderPtr reader = User::OpenReader("backlog");
    for (Step step = 0; step < kStepsMissed; ++step) {
      user_->Put(writer, step);
      user_->Release(test::Must(user_->Wait(user_->StartOpen(reader))));
    }
    user_->Close(writer);
    users_.Pass(10s);
    sound_.process->Pause();
  }
  void LetTheTwoGoOn() {
    third_.process->Resume();
    users_.Pass(20s);
    ASSERT_TRUE(Answers(odd_) && Answers(third_));
    ASSERT_EQ(Damaged(third_), Damaged(odd_));
  }

  static constexpr Step kStepsMissed = 5000;
};

INSTANTIATE_TEST_SUITE_P(Places, CopyOfOne, testing::Range<NodeId>(0, 6));

TEST_P(CopyOfOne, DoesNotOutvoteTheSoundVoterWhenThatReturns) {
  Damage();
  LetTheTwoGoOn();
  sound_.process->Resume();
  users_.Pass(10s);
  EXPECT_FALSE(Damaged(sound_));
  if (Damaged(odd_)) ExpectTheOperatorToSettleIt();
  ExpectMended({&odd_, &sound_, &third_});
}

TEST_P(CopyOfOne, IsStillAWitnessOfLaterDamage) {
  LetTheTwoGoOn();
  Damage();
  Compare();
  ExpectMended({&odd_, &third_});
}

TEST(HashVotes, ACopyThatOnlyItsSourceHasConfirmedIsNoSecondWitness) {
  using Standing = core::StateHash::Standing;
  std::vector<core::StateHash> votes{{0, 1, 7, 3, Standing::kOwn}, {1, 1, 7, 3, Standing::kCopied}};
  EXPECT_EQ(node::JudgeHashes(votes, true, 1).rests_on, 0);
  votes[1] = {1, 1, 7, 3, Standing::kOwn, 0};
  votes.push_back({2, 1, 8, 3, Standing::kOwn});
  EXPECT_TRUE(node::JudgeHashes(votes, true, 0).tied);
  votes[1].hash = 8;
  EXPECT_EQ(node::JudgeHashes(votes, true, 0).right_hash, 8);
}

// Node 2 is a copy of node 1, which was a copy of node 0, and is dead.
TEST(HashVotes, AChainOfCopiesIsOneWitnessWithoutItsMiddle) {
  using Standing = core::StateHash::Standing;
  std::vector<core::StateHash> votes{
      {0, 1, 7, 5, Standing::kOwn}, {2, 1, 7, 5, Standing::kOwn, 1}, {4, 1, 8, 5, Standing::kOwn}};
  EXPECT_TRUE(node::JudgeHashes(votes, true, 2).tied);
  votes.push_back({3, 1, 7, 5, Standing::kOwn, 2});
  EXPECT_TRUE(node::JudgeHashes(votes, true, 1).tied);
  votes.back().shares_with = kNoNode;
  EXPECT_EQ(node::JudgeHashes(votes, true, 1).right_hash, 7);
}

TEST(HashVotes, OneWitnessDoesNotOutvoteACopyOfAnotherState) {
  using Standing = core::StateHash::Standing;
  std::vector<core::StateHash> votes{{0, 1, 7, 3, Standing::kOwn}, {1, 1, 8, 3, Standing::kCopied}};
  EXPECT_TRUE(node::JudgeHashes(votes, true, 1).tied);
  votes[1].hash = 7;
  EXPECT_EQ(node::JudgeHashes(votes, true, 1).right_hash, 7);
}

TEST(HashVotes, OneWitnessAndItsCopyWaitForAVoterThatIsNotDead) {
  using Standing = core::StateHash::Standing;
  std::vector<core::StateHash> votes{{0, 1, 7, 3, Standing::kOwn}, {1, 1, 7, 3, Standing::kCopied}};
  const node::HashVerdict verdict = node::JudgeHashes(votes, true, 0);
  EXPECT_FALSE(verdict.right_hash || verdict.tied);
  votes[1].standing = Standing::kOwn;
  EXPECT_EQ(node::JudgeHashes(votes, true, 0).right_hash, 7);
}

TEST(HashVotes, AStateThatSkippedEntriesStandsOnlyIfNoWholeOneDoes) {
  using Standing = core::StateHash::Standing;
  std::vector<core::StateHash> votes{{0, 1, 7, 3, Standing::kSkipped},
                                     {1, 1, 8, 3, Standing::kSkipped}};
  EXPECT_EQ(node::JudgeHashes(votes, true, 1).right_hash, 7);
  votes[1].standing = Standing::kOwn;
  EXPECT_EQ(node::JudgeHashes(votes, true, 1).right_hash, 8);
  votes[1].standing = Standing::kDisputed;
  EXPECT_TRUE(node::JudgeHashes(votes, true, 1).tied);
}

TEST(ReplicaChecker, AnIdleClusterStopsComparing) {
  Users users;
  users.Pass(3s);
  const core::State& state = StateOf(users.cluster.machines()[0]);
  const LogIndex index = state.index;
  users.Pass(10s);
  EXPECT_EQ(state.index, index);
}

// It takes a step for freed, so it refuses a declaration that the others accept.
TEST(ReplicaChecker, AReplicaThatDecidesDifferentlyStopsAnsweringWithinAPulse) {
  for (NodeId odd = 0; odd < 6; ++odd) {
    Users users(1, PlanFor(6, 0));
    User user = users.Connect("user");
    const User::WriterPtr writer = user.OpenWriter("s");
    users.Pass(3s);
    // The leader compares after this put, and then not for a second.
    user.Put(writer, 0);
    users.Pass(100ms);
    const Machine& machine = users.cluster.machines()[odd];
    StateOf(machine).streams.at("s").history.freed.Add(1);
    const auto declared = user.Start(User::kPatience, &client::Session::Administer, "s",
                                     wire::Declare{1, {{writer->schema->digest()}}});
    const auto answers = [&] { return machine.node->View().has_quorum; };
    ASSERT_TRUE(users.world.RunUntil([&] { return !answers(); }, 2 * kPulsePeriod)) << odd;
    ASSERT_TRUE(users.world.RunUntil(answers, 500ms)) << odd;
    EXPECT_TRUE(StateOf(machine).streams.at("s").steps.live.contains(1)) << odd;
  }
}

}  // namespace
}  // namespace sluice::sim
