// Who has a rank, when opens are withdrawn and commands arrive in any order.
#include <gtest/gtest.h>

#include <algorithm>

#include "core/budget/metadata.h"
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
    const core::SetWriter writer = Begin(rank);
    EXPECT_FALSE(Apply(writer).error);
    return writer;
  }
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

TEST_F(Writers, TwoWithdrawnOpensLeaveNoTraceInAnyOrder) {
  const core::SetWriter dead = Open();
  Apply(core::SetLost{0, dead.token});
  Apply(core::CloseStream{});
  const std::uint64_t metadata_bytes = stream().metadata_bytes;
  std::array order{0, 0, 1, 1, 2, 3};
  do {
    const core::SetWriter first = Begin();
    const core::SetWriter second = Begin();
    const std::array<core::StreamCommand::Action, 4> commands{first, second, WithdrawalOf(first),
                                                              WithdrawalOf(second)};
    for (const int command : order) Apply(commands.at(command));

    SCOPED_TRACE(testing::PrintToString(order));
    ASSERT_EQ(stream().writers.at(0).token, dead.token);
    ASSERT_TRUE(stream().missed.contains(0) && stream().closed());
    ASSERT_EQ(stream().metadata_bytes, metadata_bytes);
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(Writers, AWithdrawalSparesTheOpensThatSucceeded) {
  Apply(core::CloseStream{});
  const core::SetWriter failed = Open();
  const core::SetWriter repeated = Open();
  Apply(WithdrawalOf(failed));
  EXPECT_EQ(stream().writers.at(0).token, repeated.token);
  EXPECT_FALSE(stream().closed());
}

TEST_F(Writers, AWithdrawalSparesAnOpenThatItsOwnOvertook) {
  const core::SetWriter dead = Open();
  Apply(core::SetLost{0, dead.token});
  Apply(core::CloseStream{});
  const core::SetWriter slow = Begin();
  const core::SetWriter failed = Open();
  ASSERT_FALSE(Apply(slow).error);
  EXPECT_EQ(stream().writers.at(0).token, failed.token);
  Apply(WithdrawalOf(failed));
  EXPECT_EQ(stream().writers.at(0).token, slow.token);
  EXPECT_TRUE(stream().missed.empty());
  EXPECT_FALSE(stream().closed());
}

TEST_F(Writers, ALateRepeatOfAnEndedWritersOpenKeepsNoStreamOpen) {
  const core::SetWriter first = Open();
  Close(Open());
  Apply(DeclareOf(0, StepOf(100)));
  Apply(core::CloseStream{});
  const core::SetWriter failed = Open();
  Apply(first);
  Apply(WithdrawalOf(failed));
  EXPECT_EQ(stream().closed_writers, 1);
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
  EXPECT_EQ(stream().attached_writers, 1);
}

TEST_F(Writers, ThatClosedWhileAFailedOpenHadARankCloseTheStream) {
  const std::array writers{Open(0), Open(1)};
  Apply(DeclareOf(0, StepOf(100, 2)));
  const core::SetWriter failed = Open(0);
  for (const core::SetWriter& writer : writers) Close(writer);
  ASSERT_FALSE(stream().closed());
  Apply(WithdrawalOf(failed));
  EXPECT_TRUE(stream().closed());
}

TEST_F(Writers, ThatWereDroppedAreNotRevivedByALateRepeatOfTheirOpen) {
  const core::SetWriter writer = Open();
  rig_.clients.sessions = {writer.session};
  core::SetWriter dropped = writer;
  dropped.session = SessionId{};
  dropped.dropped = true;
  Apply(dropped);
  Apply(writer);
  rig_.Advance(Declaration{}.fill_timeout + 1s);
  EXPECT_TRUE(stream().missed.contains(0));
}

TEST_F(Writers, GetTheirRankBackHoweverManyStreamsHaveFinished) {
  for (int run = 0; run < 1000; ++run) rig_.Apply(std::to_string(run), core::CloseStream{});
  const core::SetWriter writer = Open();
  Apply(WithdrawalOf(Open()));
  EXPECT_EQ(stream().writers.at(0).token, writer.token);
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

TEST_F(Writers, TakeARankBackOnlyFromOneThatNobodyWatches) {
  const core::SetWriter model = Open();
  const auto claim = [&](core::RankClaim terms, Attachment state = Attachment::kAttached) {
    core::SetWriter again = model;
    again.opened_at = rig_.state().index;
    again.claim = terms;
    again.state = state;
    Apply(again);
    return stream().writers.at(0).token == model.token;
  };
  const core::SetWriter live = Open();
  EXPECT_FALSE(claim(core::RankClaim::kIfUnwatched));
  Apply(core::SetLost{0, live.token});
  EXPECT_FALSE(claim(core::RankClaim::kIfUnowned));
  EXPECT_FALSE(claim(core::RankClaim::kIfDetached, Attachment::kClosed));
  EXPECT_TRUE(claim(core::RankClaim::kIfUnwatched));
  EXPECT_TRUE(stream().missed.empty());
  Apply(live);  // A late copy.
  EXPECT_EQ(stream().writers.at(0).token, model.token);

  Close(Open());
  EXPECT_FALSE(claim(core::RankClaim::kIfUnwatched));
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
