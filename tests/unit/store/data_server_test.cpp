#include "store/served.h"
#include "unit/store/rig.h"

namespace sluice::store {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DataServerTest : public Rig {
 protected:
  DataServerTest() { Start(); }

  // A client that stops in the middle of a fragment's body.
  std::unique_ptr<Peer> HalfSend(const FragmentId& id) {
    std::unique_ptr<Peer> peer = Connect();
    peer->OutcomeOf(wire::DataPing{});
    const std::uint64_t sent = world_.network().SentBytes("rank");
    peer->Send(wire::StoreFragment{id, kMaxFragmentBytes}, BodyOf(id, kMaxFragmentBytes));
    EXPECT_TRUE(world_.RunUntil([&] { return world_.network().SentBytes("rank") > sent + 100; }));
    peer->process.Pause();
    world_.RunFor(10ms);
    return peer;
  }

  // A client that asks, and then takes no replies.
  std::unique_ptr<Peer> AskAndStall(const Request& request, int times) {
    std::unique_ptr<Peer> peer = Connect();
    peer->OutcomeOf(wire::DataPing{});
    const std::uint64_t sent = usage().sent_bytes;
    for (int time = 0; time < times; ++time) peer->Send(request);
    (void)world_.RunUntil([&] { return usage().sent_bytes > sent; }, 1ms);
    peer->process.Pause();
    world_.RunFor(10ms);
    return peer;
  }
};

TEST_F(DataServerTest, RepliesNameTheNode) {
  const wire::DataReply reply = peer_->Ask(wire::DataPing{}).reply;
  EXPECT_EQ(reply.from.node, kSelf.node);
  EXPECT_EQ(reply.from.incarnation, kSelf.incarnation);
}

TEST_F(DataServerTest, APaddedPingComesBackAsLong) {
  EXPECT_EQ(peer_->Ask(wire::PaddedPing{Bytes(9000)}).body.size(), 9000);
}

TEST_F(DataServerTest, ServesBlocksAndSelectionsFromMemoryAndFlashAlike) {
  const std::uint32_t length = 100'000;
  ASSERT_EQ(peer_->Put(Id(1), length), DataOutcome::kDone);
  const Bytes data = DataOf(Id(1), length);
  wire::ReadSelection thin = Every(Id(1), 50'001, 8, 40, 1000);
  thin.parts.push_back({{9000, 3, {{10, 7}}}, 4, 20});

  for (const bool spilled : {false, true}) {
    if (spilled) Evict(1);
    for (const auto& [from, to] : {std::pair{0U, length}, {8192, 12288}, {98304, length}}) {
      EXPECT_EQ(peer_->Ask(wire::ReadBlocks{Id(1), from, to - from}).body,
                WithChecksums({data.begin() + from, data.begin() + to}));
    }
    EXPECT_EQ(peer_->Ask(thin).body, Selected(thin, length));
    EXPECT_EQ(peer_->OutcomeOf(wire::CheckFragment{Id(1)}), DataOutcome::kDone);
    EXPECT_EQ(peer_->OutcomeOf(wire::ReadBlocks{Id(2), 0, 8}), DataOutcome::kAbsent);
  }
}

TEST_F(DataServerTest, ReadsThatMakeNoSenseAreInvalid) {
  Fill(1, 1, 10'000);
  wire::ReadSelection too_much = Every(Id(1), 0, 10'000, 1, 0);
  too_much.parts.resize(200, too_much.parts[0]);
  for (const Request& request : std::vector<Request>{
           wire::ReadBlocks{Id(1), 0, 0}, wire::ReadBlocks{Id(1), 1, 9999},
           wire::ReadBlocks{Id(1), 0, 100}, wire::ReadBlocks{Id(1), 8192, 4096},
           wire::ReadBlocks{Id(1), 0xFFFF'F000, 8192}, wire::ReadSelection{Id(1), {}},
           Every(Id(1), -1, 8, 2, 8), Every(Id(1), 0, 8, 2, 9993), Every(Id(1), 100, 8, 2, -50),
           Every(Id(1), 0, 8, 3, INT64_MAX), wire::ReadSelection{Id(1), {{{0, 8}, 5, 2}}},
           wire::ReadSelection{Id(1), {{{0, 0}, 0, 2}}}, too_much,
           wire::ReadSelection{Id(1), {{{0, 8}, 0, 8}}, {{Id(1).put, 0, 2}}},
           wire::ReadSelection{Id(1), {{{0, 8}, 0, 8}, {{0, 8}, 5, 2}}, {{Id(1).put, 0, 1}}}}) {
    EXPECT_EQ(peer_->OutcomeOf(request), DataOutcome::kInvalid);
  }
}

TEST_F(DataServerTest, AMalformedFrameClosesOnlyItsConnection) {
  const auto head = [](Request what) { return Encode(wire::DataRequest{1, std::move(what)}); };
  for (const auto& [bad_head, body_bytes] : std::vector<std::pair<Bytes, std::size_t>>{
           {DataOf(Id(1), 30), 0},
           {Bytes(wire::kMaxDataHeadBytes + 1), 0},
           {head(wire::DataPing{}), 1},
           {head(wire::StoreFragment{Id(1), 100}), 100},
           {head(wire::StoreFragment{Id(1), 0}), 0},
           {head(wire::StoreFragment{Id(1), 2 * kMiB}), BodyBytes(2 * kMiB)}}) {
    const auto bad = Connect();
    bad->SendRaw(bad_head, Bytes(body_bytes));
    EXPECT_TRUE(world_.RunUntil([&] { return bad->closed; }, 1s));
  }
  EXPECT_EQ(usage().memory_used, 0);
  EXPECT_EQ(peer_->Put(Id(1), 100), DataOutcome::kDone);
}

TEST_F(DataServerTest, AFragmentIsCheckedWhetherItLandsInScratchOrInTheArena) {
  std::uint32_t index = 0;
  for (const std::uint32_t length : {1000U, 100'001U, kMaxFragmentBytes}) {
    FragmentId id = Id(1);
    id.index = ++index;
    Bytes damaged = BodyOf(id, length);
    damaged[length - 1] ^= std::byte{1};
    EXPECT_EQ(peer_->Await(peer_->Send(wire::StoreFragment{id, length}, damaged)).reply.outcome,
              DataOutcome::kInvalid);
    EXPECT_EQ(peer_->OutcomeOf(wire::ReadBlocks{id, 0, length}), DataOutcome::kAbsent);
    EXPECT_EQ(peer_->Put(id, length), DataOutcome::kDone);
    EXPECT_EQ(peer_->Ask(wire::ReadBlocks{id, 0, length}).body, BodyOf(id, length));
  }
}

TEST_F(DataServerTest, ADuplicateChangesNothing) {
  ASSERT_EQ(peer_->Put(Id(1), 100), DataOutcome::kDone);
  EXPECT_EQ(peer_->Ask(wire::StoreFragment{Id(1), 100}, BodyOf(Id(2), 100)).reply.outcome,
            DataOutcome::kDone);
  EXPECT_EQ(peer_->Put(Id(1), 200), DataOutcome::kInvalid);
  EXPECT_EQ(usage().memory_used, StoredBytes(100));
  ExpectReadable(1, 1, 100);
}

TEST_F(DataServerTest, AHalfReceivedFragmentIsNotHeld) {
  const auto slow = HalfSend(Id(1));
  EXPECT_EQ(usage().memory_used, StoredBytes(kMaxFragmentBytes));
  EXPECT_EQ(peer_->OutcomeOf(wire::ReadBlocks{Id(1), 0, 4096}), DataOutcome::kAbsent);
  Bytes crashed = arena_;
  EXPECT_THAT(Store::Open({crashed, kOwner}).value()->Generations(), IsEmpty());

  ASSERT_EQ(peer_->Put(Id(1), kMaxFragmentBytes), DataOutcome::kDone);
  ExpectReadable(1, 1, kMaxFragmentBytes);
  slow->process.Resume();
  EXPECT_EQ(slow->Await(2).reply.outcome, DataOutcome::kDone);
  EXPECT_EQ(usage().memory_used, StoredBytes(kMaxFragmentBytes));
}

TEST_F(DataServerTest, AFragmentThatArrivesAcrossADropIsNews) {
  const auto slow = HalfSend(Id(1));
  store_->Drop(Generation{1});
  slow->process.Resume();
  EXPECT_EQ(slow->Await(2).reply.outcome, DataOutcome::kDone);
  EXPECT_THAT(store_->TakeNews().written, ElementsAre(Generation{1}));
}

TEST_F(DataServerTest, OnlyFragmentsFromRanksCountAsArrivalsForTheFillTimeout) {
  Fill(1, 1, kMaxFragmentBytes);
  EXPECT_THAT(store_->served().arrivals.Take(), testing::IsEmpty());
  const auto slow = HalfSend(Id(2));
  slow->process.Resume();
  EXPECT_EQ(slow->Await(2).reply.outcome, DataOutcome::kDone);
  EXPECT_THAT(store_->served().arrivals.Take(), ElementsAre(Generation{2}));
}

TEST_F(DataServerTest, ADuplicateOfACopyThatGoesMeanwhileIsNotAcknowledged) {
  Fill(1, 1, kMaxFragmentBytes);
  const auto slow = HalfSend(Id(1));
  store_->Drop(Generation{1});
  slow->process.Resume();
  EXPECT_EQ(slow->Await(2).reply.outcome, DataOutcome::kFailed);
}

TEST_F(DataServerTest, AStalledSenderLosesItsRoom) {
  const auto slow = HalfSend(Id(1));
  world_.RunFor(10s);
  EXPECT_GT(usage().memory_used, 0);
  world_.RunFor(25s);
  EXPECT_EQ(usage().memory_used, 0);
}

TEST_F(DataServerTest, AReplyInFlightOutlivesDropAndTrim) {
  for (const bool trim : {false, true}) {
    Fill(1, 1, kMaxFragmentBytes);
    const auto slow = AskAndStall(wire::ReadBlocks{Id(1), 0, kMaxFragmentBytes}, 1);
    trim ? Evict(1) : store_->Drop(Generation{1});
    EXPECT_EQ(usage().memory_used, StoredBytes(kMaxFragmentBytes));
    Fill(2, 4, kMaxFragmentBytes);
    store_->Drop(Generation{2});
    slow->process.Resume();
    EXPECT_TRUE(slow->Await(2).body == BodyOf(Id(1), kMaxFragmentBytes));
    EXPECT_EQ(usage().memory_used, 0);
  }
}

TEST_F(DataServerTest, AStalledReaderGivesWayToAPutThatNeedsItsRoom) {
  Fill(1, 15, kMaxFragmentBytes);
  const auto slow = AskAndStall(wire::ReadBlocks{Id(1), 0, kMaxFragmentBytes}, 1);
  store_->Drop(Id(1));
  const Instant deadline = world_.Now() + 2s;
  while (peer_->Put(Id(2), kMaxFragmentBytes) == DataOutcome::kFull) {
    ASSERT_LT(world_.Now(), deadline);
    world_.RunFor(100ms);
  }
}

TEST_F(DataServerTest, StalledReadersDoNotKeepScratchFromOthers) {
  Fill(1, 1, kMaxFragmentBytes);
  Evict(1);
  std::vector<std::unique_ptr<Peer>> stalled(3);
  for (auto& peer : stalled) peer = AskAndStall(wire::ReadBlocks{Id(1), 0, kMaxFragmentBytes}, 50);
  const Instant asked = world_.Now();
  ExpectReadable(1, 1, kMaxFragmentBytes);
  EXPECT_LT(world_.Now() - asked, 3s);
}

TEST_F(DataServerTest, ASlowLinkIsNotAStall) {
  Fill(1, 1, kMaxFragmentBytes);
  Evict(1);
  world_.network().SetLink("rank", {.bytes_per_s = 300 * kKiB, .window_bytes = 64 * kKiB});
  std::vector<std::unique_ptr<Peer>> peers(3);
  for (auto& peer : peers) {
    peer = Connect();
    peer->Send(wire::ReadBlocks{Id(1), 0, kMaxFragmentBytes});
  }
  for (auto& peer : peers) EXPECT_TRUE(peer->Await(1).body == BodyOf(Id(1), kMaxFragmentBytes));
}

TEST_F(DataServerTest, ReadsQueueForScratchAndAllComplete) {
  Fill(1, 1);
  const wire::ReadSelection half = Every(Id(1), 0, 64, 2048, 128);
  const Bytes expected = Selected(half, kUsualBytes);
  std::vector<std::unique_ptr<Peer>> peers(20);
  for (auto& peer : peers) {
    peer = Connect();
    for (int read = 0; read < 20; ++read) peer->Send(half);
  }
  for (auto& peer : peers) {
    for (std::uint64_t id = 1; id <= 20; ++id) ASSERT_TRUE(peer->Await(id).body == expected);
  }
}

TEST_F(DataServerTest, TooManyReadsInFlightCloseTheConnection) {
  Fill(1, 1);
  Evict(1);
  flash_loop_->Pause();
  for (std::size_t read = 0; read < wire::kMaxReadsInFlight; ++read) {
    peer_->Send(wire::ReadBlocks{Id(1), 0, 4096});
  }
  EXPECT_EQ(peer_->OutcomeOf(wire::DataPing{}), DataOutcome::kDone);
  peer_->Send(wire::ReadBlocks{Id(1), 0, 4096});
  EXPECT_TRUE(world_.RunUntil([&] { return peer_->closed; }, 1s));
}

TEST_F(DataServerTest, ABadCopyInMemoryIsDiscardedWhenChecked) {
  Fill(1, 2);
  ASSERT_TRUE(Damage(arena_, Id(1, 0)) && Damage(arena_, Id(1, 1)));
  EXPECT_EQ(peer_->OutcomeOf(wire::CheckFragment{Id(1, 0)}), DataOutcome::kAbsent);
  EXPECT_EQ(peer_->OutcomeOf(Every(Id(1, 1), 100, 8, 2, 16)), DataOutcome::kAbsent);
  EXPECT_THAT(store_->TakeNews().damaged, ElementsAre(Generation{1}));
  EXPECT_EQ(usage().memory_used, 0);
}

}  // namespace
}  // namespace sluice::store
