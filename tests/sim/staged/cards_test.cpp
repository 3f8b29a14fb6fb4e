// Hosts with several network cards, which fail and come back.
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class CardsTest : public Backlog {
 protected:
  static constexpr std::uint64_t kCardBytesPerS = 32 * kMiB;
  static constexpr std::uint64_t kStepBytes = 16 * kMiB;

  void StartWithCards(std::size_t cards, bool in_cluster_file = true) {
    Plan plan = PlanFor(nodes_, 0);
    plan.policy = {.max_fragment_bytes = 64 * kKiB};
    plan.arena_bytes = 4 * kStepBytes;
    plan.ledger_bytes = 16 * kMiB;
    plan.link.bytes_per_s = kCardBytesPerS;
    plan.cards = cards;
    writer_.reset();
    user_.reset();
    users_.emplace(GetParam(), std::move(plan), 0s);
    if (!in_cluster_file) cluster().ListNoCards();
    world().RunFor(2s);
    user_.emplace(world(), cluster(), "user");
    values_ = kStepBytes / sizeof(std::uint32_t);
    writer_ = user().OpenWriter("s");
    next_ = 0;
  }
  Network& network() { return world().network(); }
  std::uint64_t SentOn(std::size_t card) {
    return network().SentBytes(Network::CardName("user", card));
  }

  // Puts, checks and releases a step. Returns how long the put took.
  Duration HandOff() {
    const Instant began = world().Now();
    Must(Put(next_));
    const Duration took = world().Now() - began;
    const User::StepPtr open = Must(Open(next_++));
    EXPECT_TRUE(Ok(Get(open)));
    Must(user().Wait(StartRelease(open)));
    return took;
  }
  // Of the next put's bytes.
  double ShareOf(std::size_t card) {
    const auto all = [this] {
      std::uint64_t sum = 0;
      for (std::size_t each = 0; each < users_->plan.cards; ++each) sum += SentOn(each);
      return sum;
    };
    const std::uint64_t own_before = SentOn(card);
    const std::uint64_t all_before = all();
    HandOff();
    return static_cast<double>(SentOn(card) - own_before) / static_cast<double>(all() - all_before);
  }
  void ExpectNobodyBlamed() {
    const ClusterStatus status = user().GetStatus();
    EXPECT_TRUE(status.is_protected);
    for (const NodeStatus& node : status.nodes) {
      EXPECT_TRUE(node.up);
      EXPECT_EQ(node.ailment, Ailment::kNone);
      EXPECT_EQ(node.times_declared_dead, 0);
    }
  }

  std::uint32_t nodes_ = 4;
  Step next_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, CardsTest, testing::Values(1, 2));

TEST_P(CardsTest, FourCardsCarryFourTimesAsMuch) {
  StartWithCards(1);
  HandOff();
  const Duration on_one = HandOff();
  StartWithCards(4);
  HandOff();
  EXPECT_LT(HandOff() * 3.5, on_one);
}

TEST_P(CardsTest, ASlowCardGetsASmallShare) {
  StartWithCards(2);
  Link slow = users_->plan.link;
  slow.bytes_per_s /= 8;
  network().SetLink(Network::CardName("user", 1), slow);
  HandOff();
  HandOff();
  const double share = ShareOf(1);
  EXPECT_GT(share, 0.05);
  EXPECT_LT(share, 0.15);
}

TEST_P(CardsTest, APutGoesOnWhenAnyOneCardDiesAndUsesItWhenItIsBack) {
  StartWithCards(2);
  HandOff();
  const Duration usual = HandOff();
  for (const std::string host : {"user", "n0", "n3"}) {
    const std::size_t card = GetParam() % 2;
    SCOPED_TRACE(Network::CardName(host, card));
    world().After(usual / 3, [&] { network().Unplug(Network::CardName(host, card)); });
    EXPECT_LT(HandOff(), 2 * usual + 1s);
    world().RunFor(8s);
    ExpectNobodyBlamed();
    EXPECT_LT(HandOff(), 2 * usual + 100ms);
    network().PlugAllIn();
    world().RunFor(2s);
    EXPECT_GT(ShareOf(card), 0.4);
  }
}

TEST_P(CardsTest, AGetGoesOnWhenACardDies) {
  StartWithCards(2);
  Must(Put(0));
  const User::StepPtr open = Must(Open(0));
  world().After(20ms, [&] { network().Unplug(Network::CardName("user", GetParam() % 2)); });
  const Instant began = world().Now();
  EXPECT_TRUE(Ok(Get(open)));
  EXPECT_GT(world().Now() - began, 20ms);
  EXPECT_LT(world().Now() - began, 1s);
}

TEST_P(CardsTest, TheClusterOutlastsTheNetworkThatItIsListedOn) {
  StartWithCards(2);
  const Duration usual = HandOff();
  world().After(usual / 3, [&] { network().UnplugSome(0, 100); });
  EXPECT_LT(HandOff(), 2 * usual + 1s);
  world().RunFor(8s);
  ExpectNobodyBlamed();

  Must(Put(next_));
  for (Machine& each : cluster().machines()) cluster().Kill(each);
  PowerUp();
  writer_.reset();
  user_.emplace(world(), cluster(), "newcomer");
  EXPECT_TRUE(Ok(Read(next_)));
}

TEST_P(CardsTest, ConnectionsFromBeforeTheLedgerMoveToo) {
  StartWithCards(2, /*in_cluster_file=*/false);
  const Duration usual = HandOff();
  world().After(usual / 3, [&] { network().UnplugSome(0, 100); });
  EXPECT_LT(HandOff(), 2 * usual + 1s);
  world().RunFor(8s);
  ExpectNobodyBlamed();
}

TEST_P(CardsTest, NodesReturnWithEachOthersSecondAddress) {
  nodes_ = 3;
  for (NodeId one = 0; one < nodes_; ++one) {
    SCOPED_TRACE(one);
    const NodeId other = (one + 1) % nodes_;
    StartWithCards(2);
    Must(Put(0));
    // Each silence has the third node try another way first.
    for (int silence = 0; silence < 2; ++silence) {
      network().Heal();
      world().RunFor(3s);
      for (const NodeId node : {one, other}) network().Isolate(machine(node).address);
      world().RunFor(2500ms);
    }
    for (const NodeId node : {one, other}) cluster().Kill(machine(node));
    network().SwapNumbers(fmt::format("n{}/1", one), fmt::format("n{}/1", other));
    network().Heal();
    PowerUp({one, other});
    world().RunFor(10s);
    const ClusterStatus status = user().GetStatus();
    EXPECT_THAT(status.network_troubles, testing::IsEmpty());
    EXPECT_TRUE(status.is_protected);
    EXPECT_TRUE(Ok(Read(0)));
  }
}

// Messages for a connection that is still being made stay in their node.
TEST_P(CardsTest, ShortMessagesDoNotKeepASilentConnectionOpen) {
  for (const std::string silent : {"n0", "n1", "n2"}) {
    StartWithCards(1);
    const auto sent = [&] {
      std::uint64_t sum = 0;
      for (const NodeId node : All()) {
        const Address& own = StateOf(0).nodes[node].info.control;
        if (own.host != silent) sum += network().Messages(own.host, silent, own.port);
      }
      return sum;
    };
    network().Isolate(silent);
    world().RunFor(4500ms);
    const std::uint64_t before = sent();
    ASSERT_GT(before, 0);
    world().RunFor(2s);
    EXPECT_LE(sent() - before, All().size()) << silent;
  }
}

TEST_P(CardsTest, ANodeWithNoCardLeftIsGoneAround) {
  StartWithCards(2);
  const Duration usual = HandOff();
  world().After(usual / 3, [&] { network().Isolate("n3"); });
  EXPECT_LT(HandOff(), usual + 1s);
  world().RunFor(10s);
  EXPECT_EQ(user().GetStatus().nodes[3].state, NodeState::kDead);
}

}  // namespace
}  // namespace sluice::sim
