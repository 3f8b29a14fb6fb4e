// A node counts as protecting, and a put as saved, only while its fragments could be read.
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class ProtectedTest : public Backlog {
 protected:
  // One of the two halves of step 0.
  Status PutHalf(Rank rank, Timeout timeout = User::kPatience) {
    const Declaration declaration{.arrays = {{"a", DType::kUint32, {values_}}},
                                  .participants = 2,
                                  .consumers = {{"g", 1}},
                                  .fill_timeout = 10min};
    const std::uint64_t half = values_ / 2;
    const std::vector<std::uint32_t> values = ValuesOf(0);
    const client::PutCall put{
        0,
        client::Schema::Of(declaration).value(),
        {{"a", {{rank * half}, {half}}, DType::kUint32, &values[rank * half]}}};
    if (!halves_[rank]) halves_[rank] = rank == 0 ? writer_ : user().OpenWriter("s", rank);
    return user().Wait(user().Start(timeout, &client::Session::Put, halves_[rank], put));
  }
  FakeLoop& DataLoop(NodeId node) { return *machine(node).loops[1]; }
  NodeStatus StatusOf(NodeId node) { return user().GetStatus().nodes.at(node); }

  std::array<User::WriterPtr, 2> halves_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, ProtectedTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(ProtectedTest, ALossInAStepThatIsFillingShows) {
  Start(5);
  Must(PutHalf(0));
  Reboot({3, 4});
  world().RunFor(10s);
  const ClusterStatus status = user().GetStatus();
  EXPECT_FALSE(status.is_protected);
  EXPECT_EQ(status.buffers.at(0).state, BufferState::kLost);
  EXPECT_EQ(status.buffers.at(0).missing_count, 1);
}

TEST_P(ProtectedTest, AStreamShowsWhatASalvagePutInDoubt) {
  Start(3);
  Must(Put(0));
  user().Release(Must(Open(0)));
  Must(Put(1));
  world().RunFor(2s);
  EXPECT_EQ(user().GetStatus().streams.at(0).lost_from, std::nullopt);
  Reboot(All());
  world().RunFor(10s);
  EXPECT_EQ(user().GetStatus().streams.at(0).lost_from, 1);
  RestartModelAt(2);
  EXPECT_EQ(user().GetStatus().streams.at(0).resumed_at, 2);
}

TEST_P(ProtectedTest, ARepeatOfAPutThatIsLostIsNotAcknowledged) {
  Start(5);
  Must(PutHalf(0));
  Reboot({3, 4});
  world().RunFor(10s);
  EXPECT_TRUE(FailsWith(PutHalf(0), Code::kDataLost, "rewind"));
  RestartModelAt(0);
  EXPECT_TRUE(Ok(Read(0)));
}

TEST_P(ProtectedTest, ARepeatOfAPutThatIsOutOfReachWaitsForItsNodes) {
  Start(5);
  Must(PutHalf(0));
  for (const NodeId node : {3, 4}) cluster().Kill(machine(node));
  world().RunFor(10s);
  EXPECT_TRUE(FailsWith(PutHalf(0, 3s), Code::kUnavailable));
  PowerUp();
  EXPECT_TRUE(Ok(PutHalf(0)));
  EXPECT_TRUE(Ok(PutHalf(1)));
  EXPECT_TRUE(Ok(Read(0)));
}

TEST_P(ProtectedTest, ADeadNodeIsNeededWhileALivingOneLacksItsPart) {
  const Step step = *StartWithBacklog(3).begin();
  cluster().Kill(machine(2));
  machine(1).disk.flash.files().clear();
  world().RunFor(30s);
  EXPECT_TRUE(FailsWith(Read(step), Code::kUnavailable));
  const BufferStatus status = user().GetStatus().buffers.at(step);
  EXPECT_TRUE(status.stranded);
  EXPECT_THAT(status.absent_nodes, testing::ElementsAre(1, 2));
}

TEST_P(ProtectedTest, ANodeWhoseDataIsOutOfReachIsRepairedAroundUntilItAnswers) {
  for (NodeId silent = 0; silent < 5; ++silent) {
    Start(5);
    Must(Put(0));
    DataLoop(silent).Pause();
    world().RunFor(1s);
    const ClusterStatus early = user().Wait(user().Start(2s, &client::Session::GetStatus)).value();
    EXPECT_FALSE(early.is_protected);

    world().RunFor(40s);
    EXPECT_EQ(StatusOf(silent).state, NodeState::kDead);
    EXPECT_TRUE(user().GetStatus().is_protected);
    const NodeId other = (silent + 1) % 5;
    cluster().Kill(machine(other));
    EXPECT_TRUE(Ok(Read(0)));
    cluster().Start(machine(other));
    world().RunFor(5s);
    EXPECT_EQ(StatusOf(silent).times_declared_dead, 1);

    DataLoop(silent).Resume();
    world().RunFor(5s);
    EXPECT_EQ(StatusOf(silent).state, NodeState::kUp);
  }
}

}  // namespace
}  // namespace sluice::sim
