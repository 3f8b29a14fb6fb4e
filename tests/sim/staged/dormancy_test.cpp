// A stream goes dormant, or is forgotten, while some of its users are still there.
#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

using client::Session;
using test::FailsWith;
using test::Must;

class Dormancy : public testing::Test {
 protected:
  // Other streams come and go until "s" is dormant.
  void CrowdOut() {
    const auto listed = [](const StreamStatus& stream) { return stream.name == "s"; };
    while (std::ranges::any_of(other_.GetStatus().streams, listed)) {
      for (int more = 0; more < 50; ++more) {
        other_.Administer(fmt::format("other{}", ++others_), wire::CloseStream{});
      }
    }
  }
  void Forget() {
    other_.Administer("s", wire::CloseStream{});
    CrowdOut();
    Must(other_.Wait(other_.Start(User::kPatience, &Session::ForgetStreams)));
  }
  void Release(Step step) { Must(other_.Release(User::OpenReader("s"), step)); }
  Result<User::StepPtr> Next() {
    return other_.Wait(other_.StartOpen(User::OpenReader("s"), std::nullopt, 3s));
  }
  Result<User::StepPtr> Observe(const User::ReaderPtr& observer) {
    return user_.Wait(user_.Start(3s, &Session::Observe, observer, std::nullopt, true));
  }

  Users users_;
  User user_ = users_.Connect("user");
  User other_ = users_.Connect("other");
  int others_ = 0;
};

TEST_F(Dormancy, KeepsTheClosesThatHaveCome) {
  const std::array writers{user_.OpenWriter("s", 0), user_.OpenWriter("s", 1),
                           user_.OpenWriter("s", 2)};
  for (const User::WriterPtr& writer : writers) user_.Put(writer, 0, 3);
  user_.Close(writers[0]);
  user_.Detach(writers[1]);
  user_.Detach(writers[2]);
  Release(0);
  CrowdOut();
  user_.Close(user_.OpenWriter("s", 1));
  EXPECT_TRUE(FailsWith(Next(), Code::kNotYet));
  CrowdOut();
  user_.Close(user_.OpenWriter("s", 2));
  EXPECT_TRUE(FailsWith(Next(), Code::kEndOfStream));
}

TEST_F(Dormancy, KeepsTheRanksOfAStreamThatHasHadNoStep) {
  user_.Detach(user_.OpenWriter("s", 1));
  CrowdOut();
  user_.Close(user_.OpenWriter("s", 0));
  EXPECT_TRUE(FailsWith(Next(), Code::kNotYet));
  CrowdOut();
  user_.Close(user_.OpenWriter("s", 1));
  EXPECT_TRUE(FailsWith(Next(), Code::kEndOfStream));
}

TEST_F(Dormancy, LetsAGroupBeRetired) {
  user_.Put(user_.OpenWriter("s"), 0);
  user_.Administer("s", wire::CloseStream{});
  Release(0);
  CrowdOut();
  user_.Administer("s", wire::Retire{{"g"}});
  EXPECT_TRUE(FailsWith(Next(), Code::kAborted));
}

TEST_F(Dormancy, LetsPausedRanksReturnAndStillMissesTheOthers) {
  User second = users_.Connect("second");
  const std::array writers{user_.OpenWriter("s", 0), second.OpenWriter("s", 1)};
  user_.Put(writers[0], 0, 2);
  second.Put(writers[1], 0, 2);
  Release(0);
  user_.Pause();
  second.Pause();
  users_.Pass(4s);
  CrowdOut();

  user_.Resume();
  users_.Pass(2s);
  EXPECT_TRUE(FailsWith(Next(), Code::kProducerLost, "rank 1 went"));
  second.Resume();
  users_.Pass(2s);
  EXPECT_TRUE(FailsWith(Next(), Code::kNotYet));
  second.Pause();
  EXPECT_TRUE(FailsWith(Next(), Code::kProducerLost, "rank 1 (on 'second')"));
}

TEST_F(Dormancy, LetsARewindWhoseAnswerWasLostSucceedOnce) {
  const auto attempt = [&] {
    const core::Stream* stream =
        users_.cluster.machines()[0].node->ledger().state().FindStream("s");
    return stream != nullptr ? stream->epochs.attempt : 0;
  };
  Machine& gateway = user_.Gateway();
  const auto rewinding = user_.Start(User::kPatience, &Session::Rewind, "s", 0, false);
  ASSERT_TRUE(users_.world.RunUntil([&] { return attempt() == 1; }, 1s));
  users_.cluster.Kill(gateway);
  user_.Pause();
  users_.cluster.Start(gateway);
  users_.Pass(3s);
  CrowdOut();
  ASSERT_FALSE(rewinding.done());
  user_.Resume();
  EXPECT_EQ(Must(user_.Wait(rewinding)), 1);
  EXPECT_EQ(attempt(), 1);
}

TEST_F(Dormancy, AndForgettingStopAnOldWriter) {
  const User::WriterPtr old = user_.OpenWriter("s");
  user_.Put(old, 0);
  Release(0);
  Forget();
  EXPECT_TRUE(FailsWith(user_.Wait(user_.StartPut(old, 0)), Code::kTooLarge, "forgotten"));
  EXPECT_TRUE(other_.GetStatus().buffers.empty());

  other_.Put(other_.OpenWriter("s"), 0);
  Release(0);
  EXPECT_TRUE(FailsWith(user_.Wait(user_.StartPut(old, 1)), Code::kTooLarge));
  EXPECT_FALSE(user_.Wait(
      user_.Start(User::kPatience, &Session::EndWriter, old, core::Attachment::kClosed)));
  EXPECT_TRUE(FailsWith(Next(), Code::kNotYet));
}

TEST_F(Dormancy, AndForgettingStopOnlyTheReadersThatHadSomethingOfTheStream) {
  const std::array readers{User::OpenReader("s"), User::OpenReader("s"), User::OpenReader("s")};
  const auto& [waited, released, rewound] = readers;
  other_.Put(other_.OpenWriter("s"), 0);
  Must(user_.Release(released, 0));
  ASSERT_FALSE(user_.Wait(user_.StartOpen(waited, 1, 0s)));
  other_.Administer("s", wire::Rewind{1});
  ASSERT_FALSE(user_.Wait(user_.StartOpen(rewound, 1, 0s)));
  Forget();
  other_.Put(other_.OpenWriter("s"), 0);

  EXPECT_TRUE(FailsWith(user_.Release(released, 0), Code::kTooLarge, "forgotten"));
  EXPECT_TRUE(FailsWith(user_.Wait(user_.StartOpen(rewound)), Code::kTooLarge, "forgotten"));
  EXPECT_TRUE(user_.Wait(user_.StartOpen(waited)));
}

TEST_F(Dormancy, AndForgettingEndAnObserversStepButNotTheObserver) {
  other_.Put(other_.OpenWriter("s"), 0);
  const auto observer = std::make_shared<client::ReaderState>(client::ReaderState{"s"});
  const User::StepPtr step = Must(Observe(observer));
  Release(0);
  Forget();
  other_.Put(other_.OpenWriter("s"), 0);

  EXPECT_TRUE(FailsWith(user_.Wait(user_.Start(3s, &Session::Holes, step, "a")), Code::kTooLarge));
  EXPECT_NE(Must(Observe(observer))->fingerprint, step->fingerprint);
  EXPECT_TRUE(FailsWith(Observe(observer), Code::kNotYet));
}

TEST_F(Dormancy, AndForgettingSpareAStreamThatIsInUse) {
  const User::WriterPtr writer = user_.OpenWriter("s");
  const User::ReaderPtr reader = User::OpenReader("s");
  for (const Step step : {0, 1}) {
    user_.Put(writer, step);
    user_.Release(Must(user_.Wait(user_.StartOpen(reader))));
    Must(other_.Wait(other_.Start(User::kPatience, &Session::ForgetStreams)));
  }
}

}  // namespace
}  // namespace sluice::sim
