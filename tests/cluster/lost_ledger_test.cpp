// A majority of the ledger's voters come back empty.
#include <algorithm>

#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

// Steps 0 and 1 are consumed before the loss, and steps 2 and 3 are not.
class LostLedger : public FlowTest {
 protected:
  void StartWithBacklog(const launch::LocalOptions& options) {
    Start(options);
    AwaitProtected();
    before_.emplace(Connect(), FlowSpec{.producers = 2});
    Must(before().Produce(0, 4));
    Must(before().Consume(0, 2));
  }
  Flow& before() { return *before_; }

  // The leader first.
  std::vector<NodeId> Voters(std::size_t count) {
    std::vector<NodeId> voters;
    for (const NodeStatus& node : GetStatus().nodes) {
      if (node.voter) voters.insert(node.leader ? voters.begin() : voters.end(), node.id);
    }
    voters.resize(count);
    return voters;
  }
  void Wipe(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) Must(cluster().Pause(node));
    for (const NodeId node : nodes) Must(cluster().Wipe(node));
  }
  void WipeAndRestart(const std::vector<NodeId>& nodes) {
    Wipe(nodes);
    UpAcceptingLoss();
  }

  void ExpectLossAndThenNewSteps() {
    EXPECT_TRUE(FailsWith(before().Put(4, 0), Code::kDataLost, "from step 2 on"));
    const Result<OpenStep> next = before().reader().Next(kPatience);
    ASSERT_TRUE(FailsWith(next, Code::kDataLost, "ocean"));
    EXPECT_EQ(next.error().step, 2);
    EXPECT_TRUE(FailsWith(before().Read(3), Code::kDataLost, "step 3"));
    EXPECT_TRUE(FailsWith(Connect().OpenWriter("ocean", 0, kPatience), Code::kDataLost, "rewind"));

    Flow other(before().client(), {.stream = "ice"});
    EXPECT_TRUE(Ok(other.Produce(0, 2)));
    EXPECT_TRUE(Ok(other.Consume(0, 2)));

    Flow after(Connect(), {.producers = 2, .attempt = 1});
    Must(after.client().Rewind("ocean", 2, kPatience));
    EXPECT_TRUE(Ok(after.Produce(2, 5)));
    EXPECT_TRUE(FailsWith(before().Put(4, 0), Code::kDataLost));
    EXPECT_TRUE(FailsWith(before().reader().Next(kPatience), Code::kRewound));
    EXPECT_TRUE(Ok(after.Get(Must(before().reader().Next(kPatience)))));
    EXPECT_EQ(Must(after.reader().Next(kPatience)).step(), 2);
    EXPECT_TRUE(Ok(after.Consume(2, 5)));
    AwaitProtected();
    AwaitEmpty();
  }

 private:
  std::optional<Flow> before_;
};

TEST_F(LostLedger, ThreeVotersOfNineNodesWithTheLeader) {
  StartWithBacklog({.nodes = 9, .policy = {.parity = 2}});
  WipeAndRestart(Voters(3));
  ExpectLossAndThenNewSteps();
}

TEST_F(LostLedger, EveryVoterOfNineNodes) {
  StartWithBacklog({.nodes = 9, .policy = {.parity = 2}});
  WipeAndRestart(Voters(5));
  ExpectLossAndThenNewSteps();
}

TEST_F(LostLedger, TwoOfThreeNodes) {
  StartWithBacklog({.nodes = 3});
  WipeAndRestart(Voters(2));
  ExpectLossAndThenNewSteps();
}

TEST_F(LostLedger, TwoOfThreeNodesWhileTheThirdRestarts) {
  StartWithBacklog({.nodes = 3});
  const std::vector<NodeId> voters = Voters(3);
  Wipe({voters[1], voters[2]});
  Must(cluster().Kill(voters[0]));
  UpAcceptingLoss();
  ExpectLossAndThenNewSteps();
}

TEST_F(LostLedger, AnOpenStepIsLostAndCanBeReleased) {
  StartWithBacklog({.nodes = 3});
  const OpenStep open = Must(before().reader().Open(3, kPatience));
  WipeAndRestart(Voters(2));
  EXPECT_TRUE(FailsWith(before().Get(open), Code::kDataLost, "step 3"));
  EXPECT_TRUE(Ok(open.Release(kPatience)));
}

TEST_F(LostLedger, ACancelledOpenHidesNoLossThatTheGroupHasReadPast) {
  StartWithBacklog({.nodes = 3});
  WipeAndRestart(Voters(2));
  Flow after(Connect(), {.attempt = 1});
  Must(after.client().Rewind("ocean", 4, kPatience));
  Must(after.Produce(4, 6));
  ASSERT_TRUE(FailsWith(after.reader().Next(kPatience), Code::kDataLost));
  ASSERT_TRUE(FailsWith(after.reader().Next(kPatience), Code::kRewound));
  Must(after.Consume(4));
  ASSERT_NO_FATAL_FAILURE(DropTheNextAnswer(before().reader()));
  EXPECT_TRUE(FailsWith(before().reader().Next(kPatience), Code::kDataLost, "ocean"));
  EXPECT_TRUE(FailsWith(before().reader().Next(kPatience), Code::kRewound));
  EXPECT_TRUE(FailsWith(before().reader().Next(kPatience), Code::kFenced, "step 4"));
  EXPECT_EQ(Must(after.reader().Next(kPatience)).step(), 5);
}

TEST_F(LostLedger, ANewReaderIsToldOfTheGapBeforeALaterCheckpoint) {
  StartWithBacklog({.nodes = 3});
  WipeAndRestart(Voters(2));
  Flow after(Connect(), {.attempt = 1});
  Must(after.client().Rewind("ocean", 4, kPatience));
  Must(after.Produce(4, 6));

  // A second loss must not make the stream forget the first.
  AwaitProtected();
  WipeAndRestart(Voters(2));
  Flow last(Connect(), {.attempt = 2});
  Must(last.client().Rewind("ocean", 4, kPatience));
  Must(last.Produce(4, 6));
  EXPECT_TRUE(FailsWith(last.reader().Next(kPatience), Code::kDataLost, "from step 2 on"));
  // The lost entries may have recorded that the consumer read past either checkpoint.
  EXPECT_TRUE(FailsWith(last.reader().Next(kPatience), Code::kRewound));
  EXPECT_TRUE(FailsWith(last.reader().Next(kPatience), Code::kRewound));
  EXPECT_EQ(Must(last.reader().Next(kPatience)).step(), 4);
  EXPECT_TRUE(FailsWith(last.Read(3), Code::kDataLost, "goes on at step 4"));
  Must(last.Consume(4));

  Flow restarted(Connect(), last.spec());
  EXPECT_EQ(Must(restarted.reader().Next(kPatience)).step(), 5);
}

}  // namespace
}  // namespace sluice::test
