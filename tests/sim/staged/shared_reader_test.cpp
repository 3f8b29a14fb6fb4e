// Several calls at once on one reader.
#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

using test::FailsWith;
using test::Must;

class SharedReader : public testing::Test {
 protected:
  // The reader has opened step 0.
  SharedReader() {
    model_.Put(model_.OpenWriter("s"), 0);
    first_ = user_.Wait(user_.StartOpen(reader_));
  }

  void RestartModel() {
    model_.Administer("s", wire::Rewind{0});
    model_.Put(model_.OpenWriter("s"), 0);
  }
  void LoseTheLedger() {
    for (const NodeId node : {0, 1}) {
      Machine& machine = users_.cluster.machines()[node];
      users_.cluster.Kill(machine);
      machine.disk = users_.cluster.BlankDisk();
      users_.cluster.Start(machine);
    }
    model_.AcceptLossOnceItIsNamed();
  }
  Call<User::StepPtr> StartNext(Timeout timeout = User::kPatience) {
    return user_.StartOpen(reader_, std::nullopt, timeout);
  }
  // As a caller takes a result through its handle.
  Result<User::StepPtr> Take(const Call<User::StepPtr>& call, const User::ReaderPtr& reader = {}) {
    Result<User::StepPtr> result = user_.Wait(call);
    if (!result) user_.session().NoteTaken(reader ? *reader : *reader_, result.error());
    return result;
  }
  Step StepOf(const Call<User::StepPtr>& call) { return Must(user_.Wait(call))->pin.step; }

  Users users_;
  User model_ = users_.Connect("model");
  User user_ = users_.Connect("user");
  User::ReaderPtr reader_ = User::OpenReader("s");
  Result<User::StepPtr> first_;
};

TEST_F(SharedReader, HearsOfARewindOnce) {
  const auto first = StartNext();
  const auto second = StartNext();
  const auto third = user_.StartOpen(reader_, 1);
  RestartModel();
  model_.Put(model_.OpenWriter("s"), 1);

  EXPECT_TRUE(FailsWith(Take(first), Code::kRewound));
  EXPECT_EQ(StepOf(second), 0);
  EXPECT_EQ(StepOf(third), 1);
}

// A caller that takes the results in order would otherwise discard a step of the new attempt.
TEST_F(SharedReader, HearsOfARewindInItsOldestCall) {
  users_.world.network().Isolate("user");
  const auto first = StartNext();
  RestartModel();
  // Each failure lengthens the first call's pause.
  for (int failure = 0; failure < 30; ++failure) {
    users_.Pass(100ms);
    users_.world.network().Reset("user");
  }
  users_.world.network().Heal();
  const auto second = StartNext();

  EXPECT_TRUE(FailsWith(Take(first), Code::kRewound));
  EXPECT_EQ(StepOf(second), 0);
}

TEST_F(SharedReader, GivesStepsInTheOrderOfItsCallsAndThenTheEnd) {
  users_.world.network().Isolate("user");
  const auto first = StartNext();
  model_.Put(model_.OpenWriter("s"), 1);
  model_.Administer("s", wire::CloseStream{});
  for (int failure = 0; failure < 30; ++failure) {
    users_.Pass(100ms);
    users_.world.network().Reset("user");
  }
  users_.world.network().Heal();
  const auto second = StartNext();

  EXPECT_EQ(StepOf(first), 1);
  EXPECT_TRUE(FailsWith(user_.Wait(second), Code::kEndOfStream));
}

TEST_F(SharedReader, EndsALaterCallByItsOwnTimeoutAndGoesOnPastADroppedOne) {
  auto dropped = StartNext();
  const auto hasty = StartNext(2s);
  const auto patient = StartNext();
  users_.Pass(2100ms);
  ASSERT_TRUE(hasty.done());
  EXPECT_TRUE(FailsWith(user_.Wait(hasty), Code::kNotYet));
  dropped.operation.reset();
  model_.Put(model_.OpenWriter("s"), 1);
  users_.Pass(100ms);
  ASSERT_TRUE(patient.done());
  EXPECT_EQ(StepOf(patient), 1);
}

TEST_F(SharedReader, HearsOfARewindThatADroppedCallKeptFromAWaitingOne) {
  const auto dropped = StartNext();
  const auto waiting = StartNext();
  model_.Administer("s", wire::Rewind{0});
  user_.session().UndoOpen(*reader_, user_.Wait(dropped));
  model_.Put(model_.OpenWriter("s"), 0);

  EXPECT_TRUE(FailsWith(Take(waiting), Code::kRewound));
  EXPECT_EQ(StepOf(StartNext()), 0);
}

TEST_F(SharedReader, OffersADroppedCallsStepToAWaitingOne) {
  const auto waiting = StartNext();
  users_.Pass(1s);
  user_.session().UndoOpen(*reader_, first_);
  model_.Administer("s", wire::CloseStream{});

  EXPECT_EQ(StepOf(waiting), 0);
}

TEST_F(SharedReader, OffersNoStepTwiceWhenACallFromBeforeARewindIsDropped) {
  RestartModel();
  ASSERT_TRUE(FailsWith(Take(StartNext()), Code::kRewound));
  ASSERT_EQ(StepOf(StartNext()), 0);
  user_.session().UndoOpen(*reader_, first_);

  EXPECT_TRUE(FailsWith(user_.Wait(StartNext(1s)), Code::kNotYet));
}

TEST_F(SharedReader, ReleasesNothingOfANewAttemptInACallFromBeforeItHeard) {
  users_.world.network().Isolate("user");
  const auto next = StartNext();
  const auto release = user_.Start<void, User::ReaderPtr, Step>(
      User::kPatience, &client::Session::Release, reader_, 0);
  RestartModel();
  users_.world.network().Heal();

  EXPECT_TRUE(FailsWith(Take(next), Code::kRewound));
  EXPECT_TRUE(FailsWith(user_.Wait(release), Code::kRewound));
  EXPECT_EQ(StepOf(StartNext(1s)), 0);
}

TEST_F(SharedReader, LeavesNoPinWhenAGetOverlapsAnUnpin) {
  for (Duration moment{}; moment < 1ms; moment += 20us) {
    const User::StepPtr step = Must(user_.Wait(user_.StartOpen(reader_, 0)));
    user_.session().Abandon(*Must(first_));
    const auto unpin = user_.Start(User::kPatience, &client::Session::Unpin, step);
    users_.Pass(moment);
    Must(user_.Wait(user_.Start(User::kPatience, &client::Session::Holes, step, "a")));
    Must(user_.Wait(unpin));
    user_.session().Abandon(*step);
    users_.Pass(100ms);
    ASSERT_EQ(model_.GetStatus().buffers.at(0).state, BufferState::kReady) << moment.count();
  }
}

TEST_F(SharedReader, HearsOfASalvageOnce) {
  LoseTheLedger();
  const auto first = StartNext();
  const auto second = StartNext();
  EXPECT_TRUE(FailsWith(Take(first), Code::kDataLost));
  RestartModel();

  EXPECT_TRUE(FailsWith(Take(second), Code::kRewound));
  EXPECT_EQ(StepOf(StartNext()), 0);
}

TEST_F(SharedReader, HearsOfALossBeforeTheRewindPastItThoughItsFirstCallWasDropped) {
  LoseTheLedger();
  const User::ReaderPtr reader = User::OpenReader("s");
  auto dropped = user_.StartOpen(reader);
  ASSERT_TRUE(users_.world.RunUntil([&] { return reader->heard.has_value(); }, User::kPatience));
  dropped.operation.reset();
  user_.Administer("s", wire::Rewind{5, Token{5}});

  EXPECT_TRUE(FailsWith(Take(user_.StartOpen(reader), reader), Code::kDataLost));
  EXPECT_TRUE(FailsWith(Take(user_.StartOpen(reader), reader), Code::kRewound));
  EXPECT_TRUE(FailsWith(user_.Wait(user_.StartOpen(reader, std::nullopt, 1s)), Code::kNotYet));
}

TEST_F(SharedReader, HearsOfALossBeforeAnEarlierRewindThatADroppedCallHadLearntOf) {
  model_.Administer("s", wire::Rewind{0});
  user_.session().UndoOpen(*reader_, user_.Wait(StartNext()));
  users_.Pass(1s);
  LoseTheLedger();

  EXPECT_TRUE(FailsWith(Take(StartNext()), Code::kDataLost));
  EXPECT_TRUE(FailsWith(Take(StartNext()), Code::kRewound));
}

TEST_F(SharedReader, LeavesARewindToItsSuccessorUntilItsCallerHasActedOnIt) {
  RestartModel();
  User successor = users_.Connect("successor");
  const auto next_of_successor = [&] {
    return successor.Wait(successor.StartOpen(User::OpenReader("s")));
  };
  const Result<User::StepPtr> told = user_.Wait(StartNext());
  ASSERT_TRUE(FailsWith(told, Code::kRewound));
  EXPECT_TRUE(FailsWith(user_.Wait(StartNext(1s)), Code::kNotYet));
  EXPECT_TRUE(FailsWith(next_of_successor(), Code::kRewound));
  user_.session().NoteTaken(*reader_, told.error());
  EXPECT_TRUE(FailsWith(next_of_successor(), Code::kRewound));

  user_.Release(Must(user_.Wait(StartNext())));
  model_.Put(model_.OpenWriter("s"), 1);
  EXPECT_EQ(Must(next_of_successor())->pin.step, 1);
}

TEST_F(SharedReader, OffersNoStepTwiceWhenOneFromBeforeASalvageIsReleased) {
  LoseTheLedger();
  ASSERT_TRUE(FailsWith(Take(StartNext()), Code::kDataLost));
  RestartModel();
  ASSERT_TRUE(FailsWith(Take(StartNext()), Code::kRewound));
  ASSERT_EQ(StepOf(StartNext()), 0);
  user_.Release(Must(first_));

  EXPECT_TRUE(FailsWith(user_.Wait(StartNext(1s)), Code::kNotYet));
}

}  // namespace
}  // namespace sluice::sim
