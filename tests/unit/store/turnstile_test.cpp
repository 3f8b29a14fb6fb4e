// Writers that ask a node for their turns. Times are the simulator's, and so exact.
#include "unit/store/rig.h"

namespace sluice::store {
namespace {

class TurnstileTest : public Rig {
 protected:
  static constexpr std::uint32_t kLength = kMaxFragmentBytes;

  TurnstileTest() { Start(); }

  // Asks for turns until one does not come. Returns that request.
  std::uint64_t Crowd(Peer& peer) {
    for (;;) {
      const std::uint64_t request = peer.Send(wire::AwaitTurn{kLength});
      if (!Answered(peer, request)) return request;
    }
  }

  bool Answered(Peer& peer, std::uint64_t request) {
    world_.RunFor(2ms);
    return peer.answers.contains(request);
  }
};

TEST_F(TurnstileTest, EachFragmentThatArrivesLetsTheNextWriterIn) {
  const std::uint64_t first = Crowd(*peer_);
  const std::unique_ptr<Peer> other = Connect();
  const std::uint64_t second = other->Send(wire::AwaitTurn{kLength});
  EXPECT_FALSE(Answered(*other, second));

  peer_->Send(wire::WaiveTurn{});
  EXPECT_TRUE(Answered(*peer_, first));
  EXPECT_FALSE(Answered(*other, second)) << "a turn that never began makes no room";
  ASSERT_EQ(peer_->Put(Id(1), kLength), DataOutcome::kDone);
  EXPECT_TRUE(Answered(*other, second));
}

TEST_F(TurnstileTest, AWaivedTurnGoesToTheNextWriter) {
  const std::unique_ptr<Peer> other = Connect();
  ASSERT_EQ(other->OutcomeOf(wire::AwaitTurn{kLength}), DataOutcome::kDone);
  const std::uint64_t waiting = Crowd(*peer_);
  other->Send(wire::WaiveTurn{});
  EXPECT_TRUE(Answered(*peer_, waiting));
}

TEST_F(TurnstileTest, WritersThatArePausedOrGoneHoldNobodyUpForLong) {
  const std::unique_ptr<Peer> paused = Connect();
  Crowd(*paused);
  paused->process.Pause();
  const std::unique_ptr<Peer> gone = Connect();
  for (int turn = 0; turn < 100; ++turn) gone->Send(wire::AwaitTurn{kLength});
  gone->SendRaw({std::byte{0xFF}});

  const Instant began = world_.Now();
  EXPECT_EQ(peer_->OutcomeOf(wire::AwaitTurn{kLength}), DataOutcome::kDone);
  EXPECT_LT(world_.Now() - began, 110ms);
}

TEST_F(TurnstileTest, AFragmentNeedNotAwaitItsTurn) {
  Crowd(*peer_);
  EXPECT_EQ(Connect()->Put(Id(1), 1000), DataOutcome::kDone);
}

TEST_F(TurnstileTest, AbsurdOrCountlessTurnsCloseTheConnection) {
  const std::unique_ptr<Peer> absurd = Connect();
  absurd->Send(wire::AwaitTurn{kLength + 1});
  for (std::size_t turn = 0; turn < 2 * wire::kMaxReadsInFlight; ++turn) {
    peer_->Send(wire::AwaitTurn{kLength});
  }
  world_.RunFor(10ms);
  EXPECT_TRUE(absurd->closed);
  EXPECT_TRUE(peer_->closed);
}

}  // namespace
}  // namespace sluice::store
