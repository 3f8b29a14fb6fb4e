// One member and scripted peers, for races that random faults seldom reach.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "consensus/messages.h"
#include "sim/fakes/fake_directory.h"
#include "sim/fakes/lone_host.h"

namespace sluice::consensus {
namespace {

constexpr SeatId Peer(NodeId node) { return 0x10000U | node; }

class ScriptTest : public testing::Test, public sim::LoneHost {
 protected:
  void Send(NodeId /*to*/, Bytes message) override { sent_.push_back(Parse(0, message).value()); }
  [[nodiscard]] LogIndex Applied() const override { return applied_; }
  void Apply(LogIndex index, ByteView /*entry*/) override { applied_ = index; }
  [[nodiscard]] Bytes Snapshot() const override { return Encode(applied_); }
  void Restore(ByteView snapshot) override { applied_ = Decode<LogIndex>(snapshot).value(); }

  // This member and the first peers.
  [[nodiscard]] Membership Voters(NodeId count) const {
    Membership membership{{member->seat().id, Role::kVoter}};
    for (NodeId node = 1; node < count; ++node) membership.push_back({Peer(node), Role::kVoter});
    return membership;
  }

  void Hear(NodeId from, const Message& message, const std::vector<Entry>& entries = {}) {
    Bytes bytes;
    EncodeWithEntries(message, entries, bytes);
    member->Receive(from, bytes, now_);
  }
  void Hear(NodeId from, Term term, decltype(RaftMessage::body) body,
            const std::vector<Entry>& entries = {}) {
    Hear(from, RaftMessage{Peer(from), member->seat().id, term, std::move(body)}, entries);
  }
  // From node 1, leading in term 1.
  void Install(Membership membership) {
    Hear(1, 1, consensus::Snapshot{kBase, std::move(membership), Encode(kBase.index)});
  }
  void Wait(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) member->Tick(now_ += 20ms);
  }
  // Of three voters, in term 2.
  void Lead() {
    Install(Voters(3));
    Wait(620ms);
    Hear(1, 2, VoteReply{true, true});
    Hear(1, 2, VoteReply{true, false});
    Hear(1, 2, AppendReply{0, kBase.index + 1});
    ASSERT_TRUE(member->Leading());
  }

  [[nodiscard]] const RaftMessage& Last() const { return std::get<RaftMessage>(sent_.back().head); }
  [[nodiscard]] const std::vector<WithEntries<Message>>& sent() const { return sent_; }
  [[nodiscard]] Instant now() const { return now_; }
  void Restart() { member = Member::Open(0, disk_, *this, ++runs_, now_).value(); }
  void BreakDisk() { disk_.faults().write_failure_percent = 100; }
  void SetUp() override { Restart(); }

  static constexpr Position kBase{1, 10};

  std::unique_ptr<Member> member;

 private:
  sim::FakeDirectory disk_;
  Instant now_;
  std::uint64_t runs_ = 0;
  LogIndex applied_ = 0;
  std::vector<WithEntries<Message>> sent_;
};

TEST_F(ScriptTest, AnEmptySeatNeverVotes) {
  Install(Voters(3));
  Restart();
  Hear(2, 5, VoteRequest{{4, 99}});
  EXPECT_FALSE(std::get<VoteReply>(Last().body).granted);
}

TEST_F(ScriptTest, AStandbyThatMissedItsPromotionVotes) {
  Membership membership = Voters(4);
  membership[0].role = Role::kStandby;
  Install(membership);
  Wait(300ms);
  Hear(2, 2, VoteRequest{{1, 11}});
  EXPECT_TRUE(std::get<VoteReply>(Last().body).granted);
}

TEST_F(ScriptTest, ARefusedPreVoteTellsOfTheHigherTerm) {
  Install(Voters(3));
  Hear(1, 7, Append{kBase});
  Wait(300ms);
  Hear(2, 2, VoteRequest{{1, 11}, true});
  EXPECT_FALSE(std::get<VoteReply>(Last().body).granted);
  EXPECT_EQ(Last().term, 7);
}

TEST_F(ScriptTest, AcceptsEntriesThatReachBackBeforeItsSnapshot) {
  Install(Voters(3));
  Hear(1, 1, Append{{1, 8}, 11}, {{1}, {1}, {1}});
  EXPECT_EQ(std::get<AppendReply>(Last().body).rejected, 0);
  EXPECT_EQ(std::get<AppendReply>(Last().body).last, 11);
  EXPECT_EQ(Applied(), 11);
}

TEST_F(ScriptTest, OneOfThreeAppliesOnReceiptOnlyBehindAnEntryOfItsLeadersTerm) {
  Install(Voters(3));
  Hear(1, 3, Append{kBase, 10}, {{1}});
  EXPECT_EQ(Applied(), 10);
  Hear(1, 3, Append{{1, 11}, 10}, {{3}});
  EXPECT_EQ(Applied(), 12);
}

TEST_F(ScriptTest, NothingIsAppliedOnReceiptUntilAChangeToThreeVotersIsCommitted) {
  Install(Voters(4));
  Hear(1, 1, Append{kBase, 10}, {{1}});
  Hear(1, 1, Append{{1, 11}, 10}, {{1, Voters(3)}, {1}});
  EXPECT_EQ(std::get<AppendReply>(Last().body).last, 13);
  EXPECT_EQ(Applied(), 10);
}

TEST_F(ScriptTest, AStandbyBesideThreeVotersAppliesNothingOnReceipt) {
  Membership membership = Voters(4);
  membership[0].role = Role::kStandby;
  Install(membership);
  Hear(1, 1, Append{kBase, 10}, {{1}});
  EXPECT_EQ(std::get<AppendReply>(Last().body).last, 11);
  EXPECT_EQ(Applied(), 10);
}

TEST_F(ScriptTest, ALeaderOfThreeSendsNoEntryThatItCouldNotSave) {
  Lead();
  const std::size_t before = sent().size();
  BreakDisk();
  ASSERT_TRUE(member->Propose(Encode(1), now()));
  EXPECT_EQ(sent().size(), before);
}

TEST_F(ScriptTest, AnOverwrittenChangeFallsBackToTheOneBeforeIt) {
  Install(Voters(3));
  Hear(1, 1, Append{kBase, 11}, {{1, Voters(4)}, {1, Voters(5)}});
  Hear(2, 2, Append{{1, 11}, 11}, {{2}});
  Wait(620ms);
  std::set<SeatId> canvassed;
  for (const auto& [message, entries] : sent()) {
    const auto* raft = std::get_if<RaftMessage>(&message);
    if (raft != nullptr && std::holds_alternative<VoteRequest>(raft->body)) {
      canvassed.insert(raft->to);
    }
  }
  EXPECT_THAT(canvassed, testing::ElementsAre(Peer(1), Peer(2), Peer(3)));
}

TEST_F(ScriptTest, ALateRejectionOfAMatchedEntryIsHarmless) {
  Lead();
  // Node 1 falls silent for long enough that the leader goes back to probing it.
  for (int beat = 0; beat < 10; ++beat) {
    Hear(2, 2, AppendReply{0, 11});
    Wait(100ms);
  }
  Hear(1, 2, AppendReply{11, 5});
  const std::size_t before = sent().size();
  Wait(100ms);
  ASSERT_GT(sent().size(), before);
  for (const auto& [message, entries] : std::span(sent()).subspan(before)) {
    EXPECT_EQ(std::get<Append>(std::get<RaftMessage>(message).body).previous.index, 11);
  }
}

TEST_F(ScriptTest, ACoordinatorStandsBackForALongerLogOnANodeThatItDoesNotKnow) {
  Install(Voters(3));
  Restart();
  Wait(20ms);
  const Inquire asked = std::get<Inquire>(sent().back().head);
  for (NodeId node = 1; node < 3; ++node) {
    Hear(node, Testimony{0x20000U | node, false, false, 1, kBase, 10, kNoNode, asked});
  }
  Wait(60ms);
  const Term ballot = std::get<Renounce>(sent().back().head).ballot;
  Hear(3, Renounce{ballot, {1, 20}});
  Wait(60ms);
  EXPECT_TRUE(std::holds_alternative<Inquire>(sent().back().head));
}

TEST_F(ScriptTest, ARefoundingKeepsAPlaceForTheNodeThatDidNotAnswer) {
  Install(Voters(5));
  Restart();
  Wait(20ms);
  const Inquire asked = std::get<Inquire>(sent().back().head);
  const auto answer = [&](Term term, NodeId promised_to) {
    for (NodeId node = 1; node < 4; ++node) {
      const SeatId fresh = 0x20000U | node;
      Hear(node, Testimony{fresh, false, false, term, kBase, 10, promised_to, asked});
    }
    Wait(60ms);
  };
  answer(1, kNoNode);
  answer(2, 0);
  const auto founding = std::ranges::find_if(
      sent(), [](const auto& one) { return std::holds_alternative<Founding>(one.head); });
  ASSERT_NE(founding, sent().end());
  const Membership& membership = founding->entries.back().membership;
  ASSERT_EQ(membership.size(), 5);
  EXPECT_EQ(NodeOf(membership[4].seat), 4);
  EXPECT_NE(membership[4].seat, Peer(4));
}

}  // namespace
}  // namespace sluice::consensus
