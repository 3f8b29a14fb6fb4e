// Who has a rank, when opens are withdrawn and commands arrive in any order.
#include <gtest/gtest.h>

#include <algorithm>

#include "core/records/metadata.h"
#include "scenarios/rig.h"

namespace sluice::test {
namespace {

using core::Attachment;

class Writers : public testing::Test {
 protected:
  // An open that has had its look at the ledger.
  core::SetWriter Begin(Rank rank = 0) {
    const LogIndex now = Apply(core::Sync{}).index;
    return {rank, Token{now}, SessionId{now}, Attachment::kAttached, "compute", now};
  }
  core::SetWriter Open(Rank rank = 0) {
    core::SetWriter writer = Begin(rank);
    const core::Outcome opened = Apply(writer);
    EXPECT_FALSE(opened.error);
    writer.tenure = opened.tenure;
    return writer;
  }
  // As it was first sent.
  static core::SetWriter OpenOf(core::SetWriter writer) {
    writer.tenure = 0;
    return writer;
  }
  [[nodiscard]] Token Owner() const { return stream().writers.leases.at(0).token; }
  void Close(core::SetWriter writer) {
    writer.state = Attachment::kClosed;
    EXPECT_FALSE(Apply(writer).error);
  }
  void Detach(core::SetWriter writer) {
    writer.state = Attachment::kDetached;
    EXPECT_FALSE(Apply(writer).error);
  }
  static core::WithdrawWriter WithdrawalOf(const core::SetWriter& writer) {
    return {writer.participant, writer.token, writer.opened_at};
  }

  core::Outcome Apply(core::StreamCommand::Action action) {
    return rig_.Apply("sst", std::move(action));
  }
  [[nodiscard]] const core::Stream& stream() const { return rig_.StreamOf("sst"); }

  Rig rig_{{.ledger_bytes = 6 * kMiB}};
};

TEST_F(Writers, TwoWithdrawnOpensLeaveTheRankLostAndTheStreamClosedInAnyOrder) {
  const core::SetWriter dead = Open();
  Apply(core::SetLost{0, dead.token});
  Apply(core::CloseStream{});
  std::array order{0, 0, 1, 1, 2, 3};
  do {
    const core::SetWriter first = Begin();
    const core::SetWriter second = Begin();
    const std::array<core::StreamCommand::Action, 4> commands{first, second, WithdrawalOf(first),
                                                              WithdrawalOf(second)};
    for (const int command : order) Apply(commands.at(command));

    SCOPED_TRACE(testing::PrintToString(order));
    ASSERT_TRUE(Owner() == dead.token || Owner() == Token{});
    if (stream().writers.missed.empty()) rig_.Advance(Declaration{}.fill_timeout + 1s);
    ASSERT_TRUE(stream().writers.missed.contains(0) && stream().closed());
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(Writers, AWithdrawalLeavesALostRankLostAndGivesAnotherItsLease) {
  Apply(core::SetLost{0, Open(0).token});
  rig_.clients.sessions = {Open(1).session};
  for (const Rank rank : {0, 1}) Apply(WithdrawalOf(Open(rank)));
  rig_.Advance(Declaration{}.fill_timeout - 1s);
  EXPECT_EQ(stream().writers.missed, std::set<Rank>{0});
  rig_.Advance(2s);
  EXPECT_EQ(stream().writers.missed, (std::set<Rank>{0, 1}));
}

TEST_F(Writers, ThatAreDroppedAreEachLostInTheirOwnTime) {
  std::array writers{Open(1), Open(0)};
  rig_.clients.sessions = {writers[0].session, writers[1].session};
  for (const Rank rank : {0, 1}) {
    writers[1 - rank].dropped = true;
    Apply(writers[1 - rank]);
    rig_.Advance(Declaration{}.fill_timeout - 1s);
    EXPECT_EQ(stream().writers.missed.size(), rank);
  }
}

TEST_F(Writers, AWithdrawalSparesTheOpensThatSucceeded) {
  Apply(core::CloseStream{});
  const core::SetWriter failed = Open();
  const core::SetWriter repeated = Open();
  Apply(WithdrawalOf(failed));
  EXPECT_EQ(stream().writers.leases.at(0).token, repeated.token);
  EXPECT_FALSE(stream().closed());
}

TEST_F(Writers, AnOpenThatIsOvertakenMustLookAgain) {
  const core::SetWriter slow = Begin();
  const core::SetWriter quick = Open();
  EXPECT_EQ(Apply(slow).error.value().code, Code::kUnavailable);
  EXPECT_EQ(Owner(), quick.token);
}

TEST_F(Writers, ThatLookedTogetherCannotTakeTheRankFromEachOtherByLateCopies) {
  const core::SetWriter first = Begin();
  core::SetWriter second = first;
  second.token = Token{4711};
  ASSERT_FALSE(Apply(first).error);
  EXPECT_TRUE(Apply(second).error);
  second.opened_at = rig_.state().index;
  ASSERT_FALSE(Apply(second).error);
  EXPECT_TRUE(Apply(first).error);
  EXPECT_EQ(Owner(), second.token);
}

TEST_F(Writers, ALateRepeatOfAnEndedWritersOpenKeepsNoStreamOpen) {
  const core::SetWriter first = Open();
  Close(Open());
  Apply(DeclareOf(0, StepOf(100)));
  Apply(core::CloseStream{});
  const core::SetWriter failed = Open();
  Apply(OpenOf(first));
  Apply(WithdrawalOf(failed));
  EXPECT_EQ(stream().writers.closed, 1);
  EXPECT_TRUE(stream().closed());
}

TEST_F(Writers, ThatDetachWithoutANewStepLeaveAClosedStreamClosed) {
  Apply(DeclareOf(0, StepOf(100, 2)));
  Apply(core::CloseStream{});
  const core::SetWriter killed = Open(0);  // Its process is run again.
  const core::SetWriter first = Open(0);
  const core::SetWriter second = Open(1);
  Apply(DeclareOf(0, StepOf(100, 2)));
  Detach(first);
  Apply(core::SetLost{0, killed.token});
  EXPECT_FALSE(stream().closed());
  Detach(second);
  EXPECT_TRUE(stream().closed());

  const core::SetWriter next = Open(0);
  Apply(DeclareOf(1, StepOf(100, 2)));
  Detach(next);
  Detach(second);
  EXPECT_FALSE(stream().closed());
}

TEST_F(Writers, AWithdrawalSparesAStepThatReopenedTheStream) {
  Close(Open());
  const core::SetWriter failed = Open();
  Apply(DeclareOf(0, StepOf(100)));
  Apply(WithdrawalOf(failed));
  EXPECT_FALSE(stream().closed());
}

TEST_F(Writers, AnOpenThatIsFencedByAnothersWithdrawalSucceedsWhenItLooksAgain) {
  const core::SetWriter slow = Begin(0);
  Apply(WithdrawalOf(Begin(1)));
  EXPECT_EQ(Apply(slow).error.value().code, Code::kUnavailable);
  Open(0);
  EXPECT_EQ(stream().writers.attached, 1);
}

TEST_F(Writers, ThatClosedWhileAFailedOpenHadAClosedRankCloseTheStream) {
  const std::array writers{Open(0), Open(1)};
  Apply(DeclareOf(0, StepOf(100, 2)));
  Close(writers[0]);
  const core::SetWriter failed = Open(0);
  Close(writers[1]);
  ASSERT_FALSE(stream().closed());
  Apply(WithdrawalOf(failed));
  EXPECT_TRUE(stream().closed());
}

TEST_F(Writers, ThatWereDroppedAreNotRevivedByALateRepeatOfTheirOpen) {
  const core::SetWriter writer = Open();
  rig_.clients.sessions = {writer.session};
  core::SetWriter dropped = writer;
  dropped.dropped = true;
  Apply(dropped);
  Apply(OpenOf(writer));
  rig_.Advance(Declaration{}.fill_timeout + 1s);
  EXPECT_TRUE(stream().writers.missed.contains(0));
}

TEST_F(Writers, StayFencedThroughDormancyWhileTheOwnerComesBack) {
  const core::SetWriter first = Open(0);
  const core::SetWriter fenced = Open(1);
  const core::SetWriter owner = Open(1);
  for (const core::SetWriter& lost : {first, owner}) {
    Apply(core::SetLost{lost.participant, lost.token});
  }
  for (int run = 0; rig_.state().FindStream("sst") != nullptr; ++run) {
    ASSERT_FALSE(rig_.Apply(std::to_string(run), core::CloseStream{}).error);
  }
  core::Declare declare = DeclareOf(0, StepOf(100, 2));
  declare.participant = 1;
  declare.tenure = fenced.tenure;
  EXPECT_EQ(Apply(declare).error.value().code, Code::kFenced);
  EXPECT_EQ(Apply(fenced).error.value().code, Code::kFenced);
  EXPECT_FALSE(Apply(owner).error);
  EXPECT_EQ(stream().writers.missed, std::set<Rank>{0});
  EXPECT_GT(Open(1).tenure, owner.tenure);
}

TEST_F(Writers, ThatAreFencedRepeatTheirPutsButAddNone) {
  const core::SetWriter old = Open();
  Apply(DeclareOf(0, StepOf(100)));
  core::Commit early = rig_.Store("sst", {.end = 50, .seal = false});
  core::Commit late = rig_.Store("sst", {.first = 50, .end = 100});
  early.author = late.author = {old.tenure};
  ASSERT_FALSE(Apply(early).error);
  const core::SetWriter next = Open();
  EXPECT_FALSE(Apply(early).error);
  EXPECT_EQ(Apply(late).error.value().code, Code::kFenced);
  Apply(WithdrawalOf(next));
  EXPECT_EQ(Apply(late).error.value().code, Code::kFenced);
  EXPECT_EQ(rig_.Find("sst", 0)->contents.written_bytes, 50);
}

TEST_F(Writers, ThatOnlyRepeatAPutLeaveALargeStreamClosed) {
  constexpr Rank kRanks = 6000;
  Apply(DeclareOf(0, StepOf(100)));
  for (Rank rank = kRanks; rank-- > 0;) Close(Open(rank));
  ASSERT_GT(stream().metadata_bytes, core::MetadataBudget(rig_.state()) / 8);
  for (const Rank repeating : {1, 500}) {
    std::vector<core::SetWriter> writers;
    for (Rank rank = 0; rank < repeating; ++rank) writers.push_back(Open(rank));
    for (const core::SetWriter& writer : writers) {
      ASSERT_FALSE(stream().closed());
      Detach(writer);
    }
    ASSERT_TRUE(stream().closed());
  }
}

TEST_F(Writers, ThatReopenedAStreamMayCloseOrDetach) {
  Apply(DeclareOf(0, StepOf(100, 2)));
  Apply(core::CloseStream{});
  const std::array writers{Open(0), Open(1)};
  Close(writers[0]);
  EXPECT_FALSE(stream().closed());
  Detach(writers[1]);
  EXPECT_TRUE(stream().closed());
}

TEST_F(Writers, ThatWereReplacedTakeBoundedRoom) {
  for (int restart = 0; restart < 10'000; ++restart) {
    Open();
    ASSERT_LT(stream().metadata_bytes, core::MetadataBudget(rig_.state()) / 8 + kKiB);
  }
}

}  // namespace
}  // namespace sluice::test
