// Several writers on one rank, and several calls on one writer.
#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

using test::FailsWith;
using test::Must;

class OneRank : public testing::Test {
 protected:
  void PutByScript(Step step) { other_.Put(other_.OpenWithoutLease("s"), step); }
  Status Close(const User::WriterPtr& writer, Timeout timeout = User::kPatience) {
    return model_.Wait(
        model_.Start(timeout, &client::Session::EndWriter, writer, core::Attachment::kClosed));
  }
  Result<User::StepPtr> Verdict() {
    return other_.Wait(other_.StartOpen(User::OpenReader("s"), 9, 5s));
  }

  Users users_;
  User model_ = users_.Connect("model");
  User other_ = users_.Connect("other");
  const User::WriterPtr writer_ = model_.OpenWriter("s");
};

TEST_F(OneRank, IsClosedByItsWriterAfterAScriptsPut) {
  PutByScript(0);
  users_.world.network().Isolate(model_.host());
  ASSERT_FALSE(Close(writer_, 1s));
  users_.world.network().Heal();
  model_.Close(writer_);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kEndOfStream));
}

TEST_F(OneRank, IsNotClosedByARepeatOfAnEarlierWritersClose) {
  model_.Close(writer_);
  PutByScript(0);
  model_.Close(writer_);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet));
  other_.Detach(other_.OpenWriter("s"));
  model_.Close(writer_);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet));
}

TEST_F(OneRank, StaysWatchedWhateverScriptsPut) {
  model_.Put(writer_, 0);
  for (const Step step : {1, 2}) {
    model_.Pause();
    if (step == 2) users_.Pass(5s);  // So that it is lost.
    PutByScript(step);
    EXPECT_TRUE(FailsWith(Verdict(), Code::kProducerLost, "model"));
    model_.Resume();
    users_.Pass(5s);
    EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet));
  }
}

enum class Fate : std::uint8_t { kRuns, kDetaches, kCloses, kDies };

TEST_F(OneRank, NeverReturnsToAFencedWriter) {
  Step step = 0;
  for (const Fate fate : {Fate::kRuns, Fate::kDetaches, Fate::kCloses, Fate::kDies}) {
    const User::WriterPtr old = model_.OpenWriter("s");
    model_.Put(old, step);
    User next = users_.Connect(fmt::format("next{}", step));
    const User::WriterPtr successor = next.OpenWriter("s");
    if (fate == Fate::kDetaches) next.Detach(successor);
    if (fate == Fate::kCloses) next.Close(successor);
    if (fate == Fate::kDies) next.Pause();
    users_.Pass(10s);
    const Code verdict = Verdict().error().code;

    EXPECT_TRUE(FailsWith(model_.Wait(model_.StartPut(old, ++step)), Code::kFenced, next.host()));
    EXPECT_TRUE(FailsWith(Close(old), Code::kFenced, next.host()));
    EXPECT_TRUE(FailsWith(Verdict(), verdict));
    EXPECT_EQ(other_.GetStatus().buffers.size(), step);
  }
}

// The answer may be lost on its way, and the next try comes after the fence.
TEST(APutThatRacesAFence, IsAcknowledgedIfItTookEffect) {
  std::array<int, 2> outcomes{};
  for (Duration moment{}; outcomes[1] < 20; moment += 40us) {
    SCOPED_TRACE(moment.count());
    Users users;
    User old = users.Connect("old");
    User next = users.Connect("next");
    const User::WriterPtr writer = old.OpenWriter("s");
    Machine& gateway = old.Gateway();
    const Call<void> put = old.StartPut(writer, 0);
    users.Pass(moment);
    gateway.process->Pause();
    users.world.network().Isolate(old.host());
    next.OpenWriter("s");
    users.world.network().Heal();
    const Status answer = old.Wait(put);
    gateway.process->Resume();
    users.Pass(5s);
    ASSERT_TRUE(answer || FailsWith(answer, Code::kFenced));
    ASSERT_EQ(next.Wait(next.StartOpen(User::OpenReader("s"), 0, 1s)).has_value(),
              answer.has_value());
    ++outcomes[answer ? 1 : 0];
  }
  EXPECT_GT(outcomes[0], 0);
}

// Its stream was closed with a rank that has only detached, and then the model opens it again.
class ReopenedRank : public OneRank {
 protected:
  void SetUp() override {
    const User::WriterPtr second = model_.OpenWriter("s", 1);
    for (const User::WriterPtr& writer : {writer_, second}) model_.Put(writer, 0, 2);
    for (const User::WriterPtr& writer : {writer_, second}) model_.Detach(writer);
    other_.Administer("s", wire::CloseStream{});
    reopener_ = model_.OpenWriter("s");
  }

  User::WriterPtr reopener_;
};

TEST_F(ReopenedRank, StaysOpenAndWatchedAfterAScriptRepeatsAPut) {
  other_.Put(other_.OpenWithoutLease("s"), 0, 2);
  EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet));
  model_.Pause();
  EXPECT_TRUE(FailsWith(Verdict(), Code::kProducerLost, "model"));
}

TEST_F(ReopenedRank, ClosesAgainOnceItsReopenersSuccessorEnds) {
  for (const bool closes : {false, true}) {
    const User::WriterPtr successor = other_.OpenWriter("s");
    model_.Detach(reopener_);
    EXPECT_TRUE(FailsWith(Verdict(), Code::kNotYet));
    closes ? other_.Close(successor) : other_.Detach(successor);
    EXPECT_TRUE(FailsWith(Verdict(), Code::kEndOfStream)) << closes;
    reopener_ = model_.OpenWriter("s");
  }
}

TEST_F(ReopenedRank, ClosesAgainIfItsReopenerWasKilledAndReplaced) {
  model_.Pause();
  other_.Detach(other_.OpenWriter("s"));
  EXPECT_TRUE(FailsWith(Verdict(), Code::kEndOfStream));
}

TEST_F(OneRank, IsNotClosedByTheLateCloseOfAnother) {
  const User::WriterPtr slow = model_.OpenWriter("s", 1);
  model_.Close(writer_);
  const std::array next{other_.OpenWriter("s", 0), other_.OpenWriter("s", 1)};
  EXPECT_TRUE(FailsWith(Close(slow), Code::kFenced));
  for (const User::WriterPtr& writer : next) other_.Put(writer, 0, 2);
  for (const User::WriterPtr& writer : next) other_.Detach(writer);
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
  other_.Administer("s", wire::CloseStream{});
  EXPECT_TRUE(model_.Wait(model_.StartPut(writer_, 0, User::EmptyStep(), 0s)));
}

}  // namespace
}  // namespace sluice::sim
