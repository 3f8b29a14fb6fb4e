// An open that fails leaves no trace but its fence, at whatever moment it fails.
#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

using test::FailsWith;

enum class Mishap : std::uint8_t { kCancelled, kGatewayStalls, kGatewayDies, kTimesOut };

class FailedOpens : public testing::TestWithParam<Mishap> {
 protected:
  // For each moment of a call: runs `before`, fails the call at that moment, lets everything that
  // it sent arrive, and runs `after`. The client lives on.
  template <class Before, class Start, class After>
  void AtEachMoment(Before before, Start start, After after) {
    for (Duration moment{}; !HasFailure(); moment += 40us) {
      SCOPED_TRACE(moment.count());
      Users users;
      User other = users.Connect("other");
      User user = users.Connect("user");
      auto made = before(users, other);
      Machine& gateway = user.Gateway();
      auto call = start(user, 1s);
      users.Pass(moment);
      if (call.done()) return;
      Fail(users, user, gateway, call);
      if (call.done() && call.result->value()) continue;
      users.Pass(8s);
      after(users, other, made);
    }
  }

  // What a reader that waits for step 1 is told.
  static Result<User::StepPtr> Verdict(User& user) {
    return user.Wait(user.StartOpen(User::OpenReader("s"), 1, 5s));
  }
  static Call<User::WriterPtr> OpenWriter(User& user, Timeout timeout) {
    return user.StartOpenWriter("s", 0, timeout);
  }

 private:
  template <class T>
  static void Fail(Users& users, User& user, Machine& gateway, Call<T>& call) {
    switch (GetParam()) {
      case Mishap::kCancelled:
        return call.operation.reset();
      case Mishap::kGatewayStalls:
        gateway.process->Pause();
        call.operation.reset();
        users.Pass(4s);
        return gateway.process->Resume();
      case Mishap::kGatewayDies:
        users.cluster.Kill(gateway);
        call.operation.reset();
        return users.cluster.Start(gateway);
      case Mishap::kTimesOut:
        users.world.network().Isolate(user.host());
        users.Pass(2s);
        return users.world.network().Heal();
    }
  }
};

TEST_P(FailedOpens, OfAWriterMakeNoStream) {
  AtEachMoment([](Users&, User&) { return true; }, OpenWriter,
               [](Users&, User& other, bool) { EXPECT_TRUE(other.GetStatus().streams.empty()); });
}

TEST_P(FailedOpens, OfAWriterLeaveAClosedStreamClosed) {
  AtEachMoment(
      [](Users&, User& other) {
        other.Administer("s", wire::CloseStream{});
        return true;
      },
      OpenWriter,
      [](Users&, User& other, bool) {
        EXPECT_TRUE(FailsWith(Verdict(other), Code::kEndOfStream));
      });
}

TEST_P(FailedOpens, OfAWriterHideNoDeath) {
  AtEachMoment(
      [](Users& users, User&) {
        User doomed = users.Connect("doomed");
        doomed.Put(doomed.OpenWriter("s"), 0);
        return true;
      },
      OpenWriter,
      [](Users&, User& other, bool) {
        EXPECT_TRUE(FailsWith(Verdict(other), Code::kProducerLost, "rank 0"));
      });
}

TEST_P(FailedOpens, OfAWriterLeaveTheRankToItsWriterOrTellItAndItsReaders) {
  AtEachMoment(
      [](Users&, User& other) {
        const User::WriterPtr writer = other.OpenWriter("s");
        other.Put(writer, 0);
        return writer;
      },
      OpenWriter,
      [](Users&, User& other, const User::WriterPtr& writer) {
        const Result<User::StepPtr> before = Verdict(other);
        const Status closed = other.Wait(other.Start(User::kPatience, &client::Session::EndWriter,
                                                     writer, core::Attachment::kClosed));
        EXPECT_TRUE(closed || FailsWith(closed, Code::kFenced));
        EXPECT_TRUE(FailsWith(before, closed ? Code::kNotYet : Code::kProducerLost));
        EXPECT_TRUE(FailsWith(Verdict(other), closed ? Code::kEndOfStream : Code::kProducerLost));
      });
}

TEST_P(FailedOpens, OfAStepLeaveNoPin) {
  AtEachMoment(
      [](Users&, User& other) {
        other.Put(other.OpenWriter("s"), 0);
        return true;
      },
      [](User& user, Timeout timeout) {
        return user.StartOpen(User::OpenReader("s"), std::nullopt, timeout);
      },
      [](Users&, User& other, bool) {
        EXPECT_EQ(other.GetStatus().buffers.at(0).state, BufferState::kReady);
      });
}

// Its process exits as soon as the call has ended, so it withdraws nothing.
TEST(OpensOfAClosedStream, LeaveItClosedIfTheyFailAndAreMissedIfTheySucceed) {
  int failed = 0;
  for (Duration moment{};; moment += 40us) {
    SCOPED_TRACE(moment.count());
    Users users;
    User other = users.Connect("other");
    User user = users.Connect("user");
    other.Administer("s", wire::CloseStream{});
    const auto call = user.StartOpenWriter("s", 0, 1s);
    users.Pass(moment);
    const bool undisturbed = call.done();
    users.world.network().Isolate(user.host());
    const bool opened = user.Wait(call).has_value();
    user.Pause();
    users.Pass(35s);
    const auto verdict = other.Wait(other.StartOpen(User::OpenReader("s"), 1, 1s));
    ASSERT_TRUE(opened || FailsWith(verdict, Code::kEndOfStream));
    failed += opened ? 0 : 1;
    if (!undisturbed) continue;
    EXPECT_TRUE(FailsWith(verdict, Code::kProducerLost));
    break;
  }
  EXPECT_GT(failed, 0);
}

INSTANTIATE_TEST_SUITE_P(Mishaps, FailedOpens,
                         testing::Values(Mishap::kCancelled, Mishap::kGatewayStalls,
                                         Mishap::kGatewayDies, Mishap::kTimesOut));

}  // namespace
}  // namespace sluice::sim
