// When the keeper walks what a node holds of a filling step, and when it rests.
#include "node/upkeep/keeper.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "node/replication/replica.h"
#include "scenarios/rig.h"
#include "sim/fakes/world.h"
#include "store/served.h"

namespace sluice::node {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Lists the fragments of one generation, and holds no bytes.
class ListedStore final : public store::Store {
 public:
  store::Walked Walk(Generation /*generation*/, store::WalkCursor& cursor, std::size_t most,
                     const store::FragmentVisitor& visit) const override {
    if (cursor.order == 0) ++walks;
    for (; cursor.order < held.size() && most > 0; --most) visit(held[cursor.order++]);
    return cursor.order < held.size() ? store::Walked::kPart : store::Walked::kToTheEnd;
  }
  std::optional<store::HeldFragment> Describe(const FragmentId& id) const override {
    const auto found = std::ranges::find(held, id, &store::HeldFragment::id);
    return found != held.end() ? std::optional(*found) : std::nullopt;
  }
  std::size_t Count(Generation /*generation*/) const override { return held.size(); }
  bool AnyOnFlash(Generation /*generation*/) const override {
    return std::ranges::any_of(held, &store::HeldFragment::on_flash);
  }
  store::StoreNews TakeNews() override { return std::exchange(news, {}); }
  void Drop(const FragmentId& id) override {
    std::erase_if(held, [&](const store::HeldFragment& fragment) { return fragment.id == id; });
    dropped.push_back(id.put);
  }

  bool Insert(const FragmentId& /*id*/, std::uint32_t /*length*/, ByteView /*body*/) override {
    return false;
  }
  std::vector<Generation> Generations() const override { return {}; }
  bool Scanning(Generation /*generation*/) const override { return false; }
  NodeUsage Usage() const override { return {}; }
  std::optional<FlashSpeed> flash_speed() const override { return {}; }
  void Drop(Generation /*generation*/) override { held.clear(); }
  void ExpectReads(std::vector<FragmentId> /*fragments*/) override {}
  void SetSpillOrder(std::vector<Generation> /*generations*/) override {}
  void HurrySpills(bool /*hurry*/) override {}
  void AllowFlashUpkeep() override {}
  void GiveUpMissingFlash() override {}
  void RemoveDamagedFiles(std::uint64_t /*first_so_many*/) override {}
  void SetUnseenThrough(std::optional<Generation> /*newest*/) override {}
  std::uint64_t LendToLedger(std::uint64_t /*arena_bytes*/,
                             std::uint64_t /*index_bytes*/) override {
    return 0;
  }
  void LendAtOnce(std::uint64_t /*arena_bytes*/) override {}
  void LendToDirectories(std::uint64_t /*arena_bytes*/) override {}
  bool GatherFreePages() override { return false; }
  void Trim(Generation /*generation*/, std::uint64_t /*resident_bytes*/) override {}
  void Trim(const FragmentId& /*id*/) override {}
  void LeaveDiskRoom(std::uint64_t /*bytes*/) override {}
  store::Served& served() override { return served_; }

  std::vector<store::HeldFragment> held;
  store::StoreNews news;
  std::vector<PutId> dropped;
  mutable int walks = 0;

 private:
  Bytes arena_ = Bytes(kMiB);
  store::FragmentIndex index_{arena_, /*owner=*/1, kMiB};
  store::Served served_{index_, {index_, nullptr}, 0};
};

// Node 0 has just audited a step of which it holds 8,000 fragments and one uncommitted attempt.
class RestingKeeper : public testing::Test {
 protected:
  static constexpr std::uint64_t kFragments = 8'000;
  static constexpr Duration kRest = 200ms;
  static constexpr PutId kStray{1};

  RestingKeeper() {
    rig_.on_applied = [this](const auto&, ByteView, const core::Applied& applied) {
      keeper_.OnChanges(applied.changes);
    };
    rig_.Apply("sst", test::DeclareOf(0, test::StepOf(kMiB)));
    generation_ = rig_.Find("sst", 0)->generation;
    for (std::uint64_t at = 0; store_.held.size() < kFragments; ++at) Put(at);
    Receive(kStray);
    keeper_.Audit();
    store_.walks = 0;
  }

  void Put(std::uint64_t at) {
    const core::Commit commit = rig_.Store("sst", {0, 0, at, at + 1, false});
    const auto placement = core::PlacementView::Of(commit.placement.value());
    for (std::uint32_t index = 0; index < placement.nodes.size(); ++index) {
      if (placement.nodes[index] == self_.id()) Receive(placement.put, index);
    }
    Check(!rig_.Apply("sst", commit).error, "the put is committed");
  }
  void Receive(PutId put, std::uint32_t index = 0) {
    store_.held.push_back({.id = {generation_, put, index}, .length = 1, .in_memory = true});
    store_.news.written = {generation_};
  }
  void AuditAfter(Duration delay) {
    world_.RunFor(delay);
    keeper_.Audit();
  }

  test::Rig rig_{{.nodes = 3}};
  const core::State& state_ = rig_.state();
  Generation generation_{};
  sim::World world_{1};
  const Self self_{.info = state_.nodes[0].info,
                   .cluster = {.founders = {3, Address{}}},
                   .loop = world_.Spawn("host0").loop()};
  ListedStore store_;
  core::Ledger unused_;
  std::vector<wire::PeerMessage> to_self_;
  Peers peers_{self_, state_, [this](auto message) { to_self_.push_back(std::move(message)); }};
  Impasse impasse_{self_, state_, peers_};
  Replica replica_{self_, unused_, peers_, feed_, impasse_, {}};
  Feed feed_{self_, state_, peers_, replica_};
  Uplink uplink_{self_, state_, peers_, feed_};
  Proposer proposer_{self_, state_, uplink_, feed_};
  Repairer repairer_{self_, state_, {&self_.loop}, store_};
  Keeper keeper_{self_, state_, store_, proposer_, repairer_, [] { return true; }};
};

TEST_F(RestingKeeper, LeavesNewFragmentsUntilItsRestIsOver) {
  Receive(PutId{2});
  AuditAfter(kRest - 1ms);
  EXPECT_EQ(store_.walks, 0);
  EXPECT_TRUE(keeper_.Sound());
  AuditAfter(1ms);
  EXPECT_EQ(store_.walks, 1);
}

TEST_F(RestingKeeper, WakesForDamageAndThenTakesNoRest) {
  store_.held.erase(store_.held.begin());
  store_.news.damaged = {generation_};
  keeper_.Audit();
  EXPECT_FALSE(keeper_.Whole());
  store_.walks = 0;
  keeper_.Audit();
  EXPECT_EQ(store_.walks, 1);
}

TEST_F(RestingKeeper, IsNotSoundWhileFlashIsSuspect) {
  store_.news.flash_suspect = true;
  keeper_.Audit();
  EXPECT_FALSE(keeper_.Sound());
  keeper_.Audit();
  EXPECT_TRUE(keeper_.Sound());
}

TEST_F(RestingKeeper, WakesForFragmentsThatHaveReachedFlash) {
  store_.news.spilled = {generation_};
  keeper_.Audit();
  EXPECT_EQ(store_.walks, 1);
}

TEST_F(RestingKeeper, WakesForAFence) {
  rig_.Apply(core::StepCommand{generation_, core::Fence{kStray}});
  EXPECT_THAT(store_.dropped, IsEmpty());
  keeper_.Audit();
  EXPECT_THAT(store_.dropped, ElementsAre(kStray));
}

TEST_F(RestingKeeper, WakesForTheLastSeal) {
  rig_.Apply("sst", rig_.Store("sst", {}));
  keeper_.Audit();
  EXPECT_THAT(store_.dropped, ElementsAre(kStray));
}

TEST_F(RestingKeeper, WakesWhenAnotherNodeRestarts) {
  rig_.Apply(rig_.Restart(1));
  keeper_.Audit();
  EXPECT_EQ(store_.walks, 1);
}

TEST_F(RestingKeeper, DropsAFreedStepAtOnce) {
  rig_.Apply("sst", core::Abort{0});
  EXPECT_THAT(store_.held, IsEmpty());
}

TEST_F(RestingKeeper, LeavesTheDropOfAVeryLargeStepToAnotherLoop) {
  store_.held.resize(4 * kFragments);
  rig_.Apply("sst", core::Abort{0});
  EXPECT_EQ(store_.held.size(), 4 * kFragments);
  world_.RunFor(1ms);
  EXPECT_THAT(store_.held, IsEmpty());
}

// It holds more of the step than it counts in one turn.
class LongCount : public RestingKeeper {
 protected:
  LongCount() {
    while (store_.held.size() < 3 * kFragments) Put(next_byte_++);
  }

  std::uint64_t next_byte_ = 8 * kFragments;
};

TEST_F(LongCount, GoesOnByItselfAndLeavesTheNodeWholeButNotSoundMeanwhile) {
  rig_.Apply(rig_.Restart(1));
  keeper_.Audit();
  EXPECT_TRUE(keeper_.Whole());
  EXPECT_FALSE(keeper_.Sound());
  world_.RunFor(kAuditPeriod);
  EXPECT_TRUE(keeper_.Sound());
  EXPECT_EQ(store_.walks, 1);
}

TEST_F(LongCount, DoesNotLetNewPutsHideDamage) {
  store_.held.erase(store_.held.begin());
  store_.news.damaged = {generation_};
  keeper_.Audit();
  for (int puts = 0; puts < 10; ++puts) Put(next_byte_++);
  for (int turn = 0; turn < 3; ++turn) keeper_.Audit();
  EXPECT_EQ(store_.walks, 1);
  EXPECT_FALSE(keeper_.Whole());
}

// The step is ready, and node 0 has its share on flash.
class RepairEviction : public RestingKeeper {
 protected:
  RepairEviction() {
    rig_.Apply("sst", rig_.Store("sst", {}));
    rig_.Apply(core::StepCommand{generation_, core::StartSpill{}});
    rig_.Apply(core::StepCommand{generation_, core::Spilled{self_.receipt(), Share().bytes}});
  }

  [[nodiscard]] core::Share Share() const { return rig_.Find("sst", 0)->ShareOf(0); }
  // It is full and lacks a fragment, for which the ledger evicts.
  [[nodiscard]] core::Command Evict() const {
    return core::ReportRepair{self_.receipt(), {self_.info.memory_bytes, true}};
  }
  [[nodiscard]] core::Command Open() const {
    return rig_.About("sst", core::Pin{0, {"analysis", 0}, Token{1}, 0, SessionId{1}});
  }
};

TEST_F(RepairEviction, IsFollowedByReportsOfWhatIsLackingAndWhatFlashHasNotTaken) {
  feed_.Pulse(1, {});  // It leads, so its proposals come to itself.
  rig_.Apply(Evict());
  for (store::HeldFragment& fragment : std::span(store_.held).subspan(3)) fragment.on_flash = true;
  store_.held.erase(store_.held.begin());
  keeper_.Audit();
  world_.RunFor(1ms);
  for (const wire::PeerMessage& message : to_self_) {
    for (const wire::Propose& proposal : std::get<wire::Upward>(message).batches) {
      rig_.Apply(Decode<core::Batch>(proposal.batch).value().commands);
    }
  }
  EXPECT_EQ(state_.nodes[0].repair, (core::RepairLoad{2 * StoredBytes(1), true}));
}

TEST_F(RepairEviction, StandsAgainstAnOpenInTheNextEntry) {
  rig_.Apply(Evict());
  EXPECT_FALSE(rig_.Apply(Open()).error);
  EXPECT_EQ(Share().resident(), 0);
}

TEST_F(RepairEviction, YieldsToAnOpenInTheSameEntry) {
  EXPECT_FALSE(rig_.Apply({Evict(), Open()}).error);
  EXPECT_EQ(Share().evicted, 0);
}

TEST_F(RepairEviction, YieldsToAReleaseInTheSameEntry) {
  EXPECT_FALSE(rig_.Apply({Evict(), rig_.About("sst", core::Release{0, {"analysis", 0}})}).error);
  EXPECT_EQ(rig_.Find("sst", 0), nullptr);
  EXPECT_THAT(store_.held, IsEmpty());
}

}  // namespace
}  // namespace sluice::node
