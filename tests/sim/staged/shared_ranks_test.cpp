// Several writers on one rank, and several calls on one writer.
#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

using test::FailsWith;
using test::Must;

class OneRank : public testing::Test {
 protected:
  // As `sluice put` does.
  void Borrow(Step step) {
    const User::WriterPtr script = other_.OpenWriter("s");
    other_.Put(script, step);
    other_.Detach(script);
  }
  Result<User::StepPtr> Verdict() {
    return other_.Wait(other_.StartOpen(User::OpenReader("s"), 9, 5s));
  }

  Users users_;
  User model_ = users_.Connect("model");
  User other_ = users_.Connect("other");
  const User::WriterPtr writer_ = model_.OpenWriter("s");
};

TEST_F(OneRank, IsClosedByAWriterThatAnotherHasDisplaced) {
  Borrow(0);
  model_.Close(writer_);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kEndOfStream));
}

TEST_F(OneRank, IsClosedByADisplacedWritersSecondTry) {
  Borrow(0);
  users_.world.network().Isolate(model_.host());
  ASSERT_FALSE(model_.Wait(
      model_.Start(1s, &client::Session::EndWriter, writer_, core::Attachment::kClosed)));
  users_.world.network().Heal();
  model_.Close(writer_);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kEndOfStream));
}

TEST_F(OneRank, IsNotClosedByARepeatOfAnEarlierWritersClose) {
  model_.Close(writer_);
  Borrow(0);
  model_.Close(writer_);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet));
}

TEST_F(OneRank, IsWatchedAgainOnceADisplacedWriterPuts) {
  Borrow(0);
  model_.Put(writer_, 1);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet));
  model_.Pause();
  EXPECT_TRUE(FailsWith(Verdict(), Code::kProducerLost, "model"));
}

TEST_F(OneRank, IsWatchedAgainIfADisplacedWriterOutlivesTheOthers) {
  Borrow(0);
  Borrow(1);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet));
  model_.Pause();
  EXPECT_TRUE(FailsWith(Verdict(), Code::kProducerLost, "model"));
}

TEST_F(OneRank, IsWatchedAgainIfADisplacedWriterWasOnlyPaused) {
  model_.Put(writer_, 0);
  for (const Step step : {1, 2}) {
    model_.Pause();
    if (step == 2) users_.Pass(5s);  // So that it is lost.
    Borrow(step);
    users_.Pass(1min);
    model_.Resume();
    EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet));
    model_.Pause();
    EXPECT_TRUE(FailsWith(Verdict(), Code::kProducerLost, "model"));
    model_.Resume();
    users_.Pass(5s);
  }
}

TEST_F(OneRank, IsClosedByAWriterThatWasPausedDuringAnEarlierBorrowing) {
  model_.Pause();
  Borrow(0);
  users_.Pass(5s);
  const User::WriterPtr script = other_.OpenWriter("s");
  model_.Resume();
  model_.Close(writer_);
  other_.Detach(script);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kEndOfStream));
}

TEST_F(OneRank, IsNotHandedBackToAWriterThatDiedBeforeItsSuccessorOpened) {
  model_.Put(writer_, 0);
  model_.Pause();
  Borrow(1);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet));
}

TEST_F(OneRank, IsNotHandedBackToAWriterThatHasDetached) {
  Borrow(0);
  users_.Pass(3s);
  Borrow(1);
  model_.Detach(writer_);
  users_.Pass(3s);
  model_.Pause();
  EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet));
}

TEST_F(OneRank, IsClosedByAWriterThatClosedWhileAnotherHadIt) {
  const User::WriterPtr script = other_.OpenWriter("s");
  other_.Put(script, 0);
  model_.Close(writer_);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet));
  other_.Detach(script);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kEndOfStream));
}

TEST_F(OneRank, IsClosedByAWriterThatClosedDuringASecondBorrowing) {
  Borrow(0);
  const User::WriterPtr script = other_.OpenWriter("s");
  model_.Close(writer_);
  other_.Detach(script);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kEndOfStream));
}

TEST_F(OneRank, IsClosedByAWriterThatClosedDuringTwoBorrowings) {
  for (const bool in_order : {true, false}) {
    const User::WriterPtr closing = model_.OpenWriter("s");
    model_.Put(closing, in_order ? 0 : 1);
    const User::WriterPtr first = other_.OpenWriter("s");
    model_.Close(closing);
    User another = users_.Connect(in_order ? "second" : "third");
    const User::WriterPtr second = another.OpenWriter("s");
    if (in_order) other_.Detach(first);
    another.Detach(second);
    if (!in_order) other_.Detach(first);
    EXPECT_TRUE(FailsWith(Verdict(), Code::kEndOfStream));
  }
}

TEST_F(OneRank, IsNotClosedByAWriterWhoseSuccessorRuns) {
  User next = users_.Connect("next");
  for (const Step step : {0, 1, 2}) {
    const User::WriterPtr old = model_.OpenWriter("s");
    next.Put(next.OpenWriter("s"), step);
    const User::WriterPtr script = other_.OpenWriter("s");
    if (step == 0) model_.Close(old);
    other_.Detach(script);
    if (step == 2) users_.Pass(3s);
    model_.Close(old);
    EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet)) << step;
  }
  next.Pause();
  EXPECT_TRUE(FailsWith(Verdict(), Code::kProducerLost, "next"));
}

TEST_F(OneRank, IsClosedByAWriterThatOutlivedAKilledBorrower) {
  User killed = users_.Connect("killed");
  const User::WriterPtr script = killed.OpenWriter("s");
  killed.Pause();
  Borrow(0);
  model_.Close(writer_);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kEndOfStream));
}

// Its stream was closed with a rank that has only detached, and then the model opens it again.
class ReopenedRank : public OneRank {
 protected:
  void SetUp() override {
    const User::WriterPtr second = model_.OpenWriter("s", 1);
    for (const User::WriterPtr& writer : {writer_, second}) model_.Put(writer, 0, 2);
    for (const User::WriterPtr& writer : {writer_, second}) model_.Detach(writer);
    other_.Administer("s", core::CloseStream{});
    reopener_ = model_.OpenWriter("s");
  }
  void Borrow() { other_.Detach(other_.OpenWriter("s")); }

  User::WriterPtr reopener_;
};

TEST_F(ReopenedRank, StaysOpenAndWatchedAfterABorrowing) {
  Borrow();
  EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet));
  model_.Pause();
  EXPECT_TRUE(FailsWith(Verdict(), Code::kProducerLost, "model"));
}

TEST_F(ReopenedRank, ClosesAgainOnceItsDisplacedReopenerEnds) {
  for (const bool closes : {false, true}) {
    for (const Duration later : {0s, 3s}) {
      Borrow();
      users_.Pass(later);
      closes ? model_.Close(reopener_) : model_.Detach(reopener_);
      EXPECT_TRUE(FailsWith(Verdict(), Code::kEndOfStream)) << closes << " " << later / 1s;
      reopener_ = model_.OpenWriter("s");
    }
  }
}

TEST_F(ReopenedRank, ClosesAgainIfItsReopenerWasKilledAndReplaced) {
  model_.Pause();
  Borrow();
  EXPECT_TRUE(FailsWith(Verdict(), Code::kEndOfStream));
}

TEST_F(OneRank, IsNotClosedByTheLateCloseOfAnother) {
  const User::WriterPtr slow = model_.OpenWriter("s", 1);
  model_.Close(writer_);
  const std::array next{other_.OpenWriter("s", 0), other_.OpenWriter("s", 1)};
  for (const User::WriterPtr& writer : next) other_.Put(writer, 0, 2);
  model_.Close(slow);
  for (const User::WriterPtr& writer : next) other_.Detach(writer);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet));
}

TEST_F(OneRank, IsNotClosedByAWriterWhoseSuccessorWentOn) {
  const User::WriterPtr successor = other_.OpenWriter("s");
  model_.Close(writer_);
  other_.Put(successor, 0);
  other_.Detach(successor);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet));
}

TEST_F(OneRank, RepeatsARefusedPutWhileItsNextOneWaits) {
  Declaration declaration = User::EmptyStep();
  declaration.queue_limit = 1;
  Must(model_.Wait(model_.StartPut(writer_, 0, declaration)));
  const auto refused = model_.StartPut(writer_, 1, declaration, 1s);
  const auto waiting = model_.StartPut(writer_, 2, declaration);
  ASSERT_TRUE(FailsWith(model_.Wait(refused), Code::kBackpressure));
  Must(other_.Release(User::OpenReader("s"), 0));

  EXPECT_TRUE(model_.Wait(model_.StartPut(writer_, 1, declaration, 1s)));
  Must(other_.Release(User::OpenReader("s"), 1));
  EXPECT_TRUE(model_.Wait(waiting));
}

TEST_F(OneRank, HoldsUpNoEarlierCallWithAPutThatHasPassed) {
  Declaration limited = User::EmptyStep();
  limited.queue_limit = 1;
  model_.Put(writer_, 0);
  const auto waiting = model_.StartPut(writer_, 2, limited, 1s);
  const auto next = model_.StartPut(writer_, 3);
  const auto passing = model_.StartPut(writer_, 1, limited);
  users_.Pass(2s);
  const std::vector<BufferStatus> steps = other_.GetStatus().buffers;
  EXPECT_EQ(std::ranges::count(steps, 3, &BufferStatus::step), 1);
  EXPECT_FALSE(passing.done());
}

TEST_F(OneRank, PutsWithNoTimeToAStreamThatWasJustClosed) {
  other_.Administer("s", core::CloseStream{});
  EXPECT_TRUE(model_.Wait(model_.StartPut(writer_, 0, User::EmptyStep(), 0s)));
}

}  // namespace
}  // namespace sluice::sim
