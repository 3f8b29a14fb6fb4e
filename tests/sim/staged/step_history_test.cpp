// The history of steps says the same through any gateway, whatever has happened to the nodes.
#include "node/history/step_history.h"

#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

class HistoryOfSteps : public testing::TestWithParam<std::uint32_t> {
 protected:
  // Rank 1 is 700 ms late, and the reader takes a second.
  void HandOver(Step step) {
    early_.Put(first_, step, 2);
    users_.Pass(700ms);
    late_.Put(second_, step, 2);
    const User::StepPtr opened = test::Must(early_.Wait(early_.StartOpen(reader_, step)));
    users_.Pass(1s);
    early_.Release(opened);
  }

  // As each node that takes clients gives it. It goes on until `surely` has been among them.
  std::vector<wire::StepRecord> AskAround(NodeId surely) {
    std::optional<std::vector<wire::StepRecord>> first;
    bool has_asked_it = false;
    for (int turn = 0; turn < 6 || !has_asked_it; ++turn) {
      Check(turn < 200, "the node takes a client");
      User user = users_.Connect(fmt::format("asker{}", ++askers_));
      has_asked_it = has_asked_it || user.Gateway().id == surely;
      const auto asking = user.Start(User::kPatience, &client::Session::ReadHistory, {"s"});
      const std::vector<wire::StepRecord> steps = test::Must(user.Wait(asking)).steps;
      if (!first) first = steps;
      EXPECT_EQ(Encode(steps), Encode(*first));
    }
    return first.value();
  }

  Machine& NodeThatLeads(bool leads) {
    return *std::ranges::find_if(users_.cluster.machines(), [=](const Machine& machine) {
      return machine.node && machine.node->Leading() == leads;
    });
  }

  Users users_{1, PlanFor(GetParam(), 0)};
  User early_ = users_.Connect("early");
  User late_ = users_.Connect("late");
  User::WriterPtr first_ = early_.OpenWriter("s", 0);
  User::WriterPtr second_ = late_.OpenWriter("s", 1);
  User::ReaderPtr reader_ = User::OpenReader("s");
  int askers_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Nodes, HistoryOfSteps, testing::Values(3, 8));

TEST_P(HistoryOfSteps, OutlivesTheLeaderAndIsWholeThroughANodeThatMissedIt) {
  for (Step step = 0; step < 3; ++step) HandOver(step);
  Machine& leader = NodeThatLeads(true);
  const std::vector<wire::StepRecord> before = AskAround(NodeThatLeads(false).id);
  users_.cluster.Kill(leader);
  leader.disk = users_.cluster.BlankDisk();
  users_.Pass(10s);
  HandOver(3);
  users_.cluster.Start(leader);
  users_.Pass(10s);
  HandOver(4);
  ASSERT_LT(leader.node->history().Read({"s"}).size(), 5);

  std::vector<wire::StepRecord> after = AskAround(leader.id);
  ASSERT_EQ(after.size(), 5);
  for (const wire::StepRecord& record : after) {
    EXPECT_EQ(record.stage, wire::StepRecord::Stage::kFreed);
    EXPECT_EQ(record.last_put.value().rank, 1);
    EXPECT_EQ(record.last_put.value().host, "late");
    EXPECT_LT(record.last_put.value().spent_ms, 100);
    EXPECT_EQ((record.last_seal_us - record.first_seal_us) / 100'000, 7);
    EXPECT_EQ((record.groups.at(0).ended_us - record.last_seal_us) / 100'000, 10);
  }
  after.resize(3);
  EXPECT_EQ(Encode(after), Encode(before));
}

TEST_P(HistoryOfSteps, IsWholeThroughANodeThatTookItsLedgerFromDisk) {
  for (Step step = 0; step < 3; ++step) HandOver(step);
  users_.Pass(10s);
  Machine& leader = NodeThatLeads(true);
  users_.cluster.Kill(leader);
  users_.Pass(3s);
  users_.cluster.Start(leader);
  users_.Pass(5s);
  EXPECT_EQ(AskAround(leader.id).size(), 3);
}

TEST_P(HistoryOfSteps, APutThatWaitsForRoomCountsThatTime) {
  Declaration declaration = User::EmptyStep();
  declaration.queue_limit = 1;
  const std::uint8_t value = 1;
  const auto start_put = [&](Step step) {
    client::PutCall call{step, client::Schema::Of(declaration).value()};
    call.pieces = {{"a", {{0}, {1}}, DType::kUint8, &value}};
    return early_.Start(User::kPatience, &client::Session::Put, first_, call);
  };
  test::Must(early_.Wait(start_put(0)));
  // The gateway commits the first of these, which is a parcel, and the client the second.
  for (const Step step : {1, 2}) {
    const Call<void> waiting =
        step == 1 ? start_put(step) : early_.StartPut(first_, step, declaration);
    users_.Pass(1550ms);
    test::Must(late_.Release(reader_, step - 1));
    test::Must(early_.Wait(waiting));
    const wire::StepRecord record = AskAround(NodeThatLeads(false).id).at(step);
    EXPECT_EQ(record.wait_cause, WaitCause::kQueueLimit);
    EXPECT_EQ(record.waited_us / 100'000, 15);
    EXPECT_EQ(record.longest_put.value().spent_ms / 100, 15);
  }
}

}  // namespace
}  // namespace sluice::sim
