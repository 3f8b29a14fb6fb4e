// Workers, and waits for any of many readers, under faults that are set by hand.

#include "protocol/declaration.h"
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class WorkersTest : public Backlog {
 protected:
  void SetUp() override { Start(3); }

  static User::ReaderPtr Join(User& who, const std::string& stream = "s") {
    Must(who.Wait(who.Start(User::kPatience, &client::Session::JoinWorkers, stream, "g")));
    User::ReaderPtr worker = User::OpenReader(stream);
    worker->role = wire::ReaderRole::kWorker;
    return worker;
  }
  static User::StepPtr Take(User& who, const User::ReaderPtr& worker) {
    return Must(who.Wait(who.StartOpen(worker)));
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, WorkersTest, testing::Range<std::uint64_t>(1, 3));

TEST_P(WorkersTest, TheLastStepOfAPausedWorkerGoesToOneThatStoodBy) {
  User paused(world(), cluster(), "paused");
  Must(Put(0));
  user().Close(writer_);
  const User::ReaderPtr slow = Join(paused);
  const User::StepPtr first = Take(paused, slow);
  const User::ReaderPtr worker = Join(user());
  const auto waiting = user().StartOpen(worker, std::nullopt, 10min);
  world().RunFor(60s);
  ASSERT_FALSE(waiting.done());
  paused.Pause();
  const User::StepPtr second = Must(user().Wait(waiting));
  EXPECT_EQ(std::pair(first->delivery, second->delivery), std::pair(1U, 2U));
  paused.Resume();
  EXPECT_TRUE(FailsWith(paused.Release(slow, 0), Code::kConflict));
  user().Release(second);
  EXPECT_TRUE(FailsWith(paused.TryRelease(first), Code::kConflict));
  user().Release(second);
  EXPECT_TRUE(FailsWith(user().Wait(user().StartOpen(worker)), Code::kEndOfStream));
}

TEST_P(WorkersTest, AWorkerThatIsPausedAnywhereInAGetHasItsReleaseRefused) {
  User paused(world(), cluster(), "paused");
  const User::ReaderPtr slow = Join(paused);
  const User::ReaderPtr worker = Join(user());
  std::vector<std::uint32_t> values(values_);
  const std::vector<Target> whole{{"a", {{0}, {values_}}, DType::kUint32, values.data()}};
  for (Step step = 0; step < 12; ++step) {
    Must(Put(step));
    const User::StepPtr first = Take(paused, slow);
    const auto getting = paused.Start(10min, &client::Session::Get, first, whole);
    world().RunFor(10us * (1 << step));
    paused.Pause();
    user().Release(Take(user(), worker));
    world().RunFor(10s);
    paused.Resume();
    std::ignore = paused.Wait(getting);
    EXPECT_TRUE(FailsWith(paused.TryRelease(first), Code::kConflict)) << step;
  }
}

TEST_P(WorkersTest, TheDeathOfAnyNodeCausesNoSecondDelivery) {
  User other(world(), cluster(), "other");
  const User::ReaderPtr busy = Join(user());
  const User::ReaderPtr idle = Join(other);
  for (const NodeId node : All()) {
    const Step step = 2 * Step{node};
    Must(Put(step));
    const User::StepPtr held = Take(user(), busy);
    Declaration next = User::EmptyStep();
    next.fill_timeout = 1h;
    user().Administer("s", wire::Declare{step + 1, {{core::DigestOfDeclaration(next), next}}});
    const auto waiting = other.StartOpen(idle, std::nullopt, 10min);
    world().RunFor(1s);
    cluster().Kill(machine(node));
    world().RunFor(20s);
    cluster().Start(machine(node));
    world().RunFor(20s);
    Must(user().Wait(user().StartPut(writer_, step + 1, next)));
    const User::StepPtr taken = Must(other.Wait(waiting));
    EXPECT_EQ(std::pair(taken->pin.step, taken->delivery), std::pair(step + 1, 1U));
    user().Release(held);
    other.Release(taken);
  }
}

TEST_P(WorkersTest, StepsThatOutlastARebootOfAllHostsAreMarked) {
  Join(user());
  for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
  Reboot(All());
  world().RunFor(20s);
  const User::ReaderPtr worker = Join(user());
  EXPECT_TRUE(FailsWith(Next(worker), Code::kDataLost));
  EXPECT_EQ(Must(Next(worker))->delivery, 2);
}

TEST_P(WorkersTest, AStepThatWasDroppedJustBeforeARebootGoesToAnother) {
  User other(world(), cluster(), "other");
  const User::ReaderPtr dropper = Join(other);
  for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
  const Step kept = *Evicted().begin();
  std::vector<User::StepPtr> taken{Take(other, dropper)};
  while (taken.back()->pin.step < kept) taken.push_back(Take(other, dropper));
  world().RunFor(5s);
  HangDisks(All());
  other.session().Abandon(*taken.back());
  world().RunFor(1s);
  Reboot(All());
  world().RunFor(20s);
  const User::ReaderPtr worker = Join(user());
  ASSERT_TRUE(FailsWith(Next(worker), Code::kDataLost));
  Steps given;
  while (const auto step = Next(worker)) given.insert((*step)->pin.step);
  ASSERT_FALSE(given.empty());
  EXPECT_TRUE(given.contains(kept));
}

TEST_P(WorkersTest, AWaitForAnyTakesTurnsAndOpensNothing) {
  const std::vector readers{Join(user(), "a"), User::OpenReader("b"), User::OpenReader("c")};
  const auto wait = [&] { return user().Start(5s, &client::Session::AwaitAny, readers); };
  EXPECT_TRUE(FailsWith(user().Wait(wait()), Code::kNotYet));
  const auto early = wait();
  for (const char* stream : {"c", "a"}) {
    const User::WriterPtr writer = user().OpenWriter(stream);
    user().Put(writer, 0);
    user().Close(writer);
  }
  EXPECT_EQ(Must(user().Wait(early)), 2);
  for (const std::size_t turn : {0, 2, 0}) EXPECT_EQ(Must(user().Wait(wait())), turn);
  for (const std::size_t place : {0, 2}) {
    const User::StepPtr step = Take(user(), readers[place]);
    EXPECT_EQ(step->delivery, 1);
    user().Release(step);
  }
  EXPECT_TRUE(FailsWith(user().Wait(wait()), Code::kNotYet));
  user().Administer("b", wire::CloseStream{});
  EXPECT_TRUE(FailsWith(user().Wait(wait()), Code::kEndOfStream));
}

}  // namespace
}  // namespace sluice::sim
