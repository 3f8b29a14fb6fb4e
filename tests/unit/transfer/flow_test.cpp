// The ranks of one host, and their shared budget. Times are the simulator's, and so exact.
#include <algorithm>

#include "transfer/flow/board.h"
#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

constexpr std::uint64_t kLinkBytesPerS = 200 * kMiB;

class Host {
 public:
  struct Rank {
    Rig::Client client;
    std::unique_ptr<Transfer> transfer{};
    std::optional<Duration> took{};
  };

  explicit Host(const sim::Link& link = {.bytes_per_s = kLinkBytesPerS})
      : rig({.nodes = 9, .policy = {}, .arena_bytes = 48 * kMiB, .link = link}) {}

  Rank& Put(const Bytes& bytes, Generation generation = kGeneration,
            std::string_view stream = "s") {
    Rank& rank = ranks.emplace_back(rig.NewClient());
    PutJob job = PutOf(bytes);
    job.generation = generation;
    job.errand = std::make_shared<Errand>(stream);
    rank.transfer = rank.client.path->Put(job, Noting<StoredPut>(rank));
    return rank;
  }
  Rank& Get(const Placement& placement, Bytes& into) {
    Rank& rank = ranks.emplace_back(rig.NewClient());
    rank.transfer = rank.client.path->Get(GetOf(placement, into), Noting<void>(rank));
    return rank;
  }
  Duration Await(const Rank& rank) {
    Check(rig.world().RunUntil([&] { return rank.took.has_value(); }, 120s), "a rank finishes");
    return rank.took.value_or(0s);
  }
  Duration AwaitAll() {
    Duration slowest{};
    for (const Rank& rank : ranks) slowest = std::max(slowest, Await(rank));
    return slowest;
  }

  Rig rig;
  std::deque<Rank> ranks;

 private:
  template <class T>
  DataPath::Done<T> Noting(Rank& rank) {
    return [this, &rank, began = rig.world().Now()](const Result<T>& result) {
      EXPECT_TRUE(result);
      rank.took = rig.world().Now() - began;
    };
  }
};

Duration TimeFor(std::uint64_t bytes, std::uint64_t bytes_per_s = kLinkBytesPerS) {
  return Duration(1s) * (bytes + bytes / 8) / bytes_per_s;
}

TEST(Flow, RanksGoInOrderOfArrivalAndKeepTheLinkBusy) {
  Host host;
  const Bytes bytes = host.rig.RandomBytes(4 * kMiB);
  for (int rank = 0; rank < 32; ++rank) host.Put(bytes);
  EXPECT_LT(host.AwaitAll(), TimeFor(32 * bytes.size()) * 1.05);
  EXPECT_LT(host.Await(host.ranks[0]), TimeFor(3 * bytes.size()));
  EXPECT_LT(host.Await(host.ranks[15]), TimeFor(19 * bytes.size()));
}

TEST(Flow, RanksConnectShortlyBeforeTheirTurnAndShareTheirLookups) {
  Host host;
  sim::Network& network = host.rig.world().network();
  const Bytes bytes = host.rig.RandomBytes(4 * kMiB);
  for (int rank = 0; rank < 64; ++rank) host.Put(bytes);
  host.Await(host.ranks[0]);
  EXPECT_GT(network.OpenConnections(Rig::kClientHost), 4 * 9);
  EXPECT_LT(network.OpenConnections(Rig::kClientHost), 20 * 9);
  host.AwaitAll();
  EXPECT_EQ(network.OpenConnections(Rig::kClientHost), 64 * 9);
  EXPECT_LT(network.Lookups(Rig::kClientHost), 20 * 9);
}

TEST(Flow, ANodeIsFoundByItsNameAgainWhenItsAddressHasChanged) {
  Host host;
  const Bytes bytes = host.rig.RandomBytes(4 * kMiB);
  host.Await(host.Put(bytes));
  host.rig.world().network().Renumber(Rig::HostOf(3));
  host.Await(host.Put(bytes));
  host.rig.world().RunFor(2s);
  const std::uint64_t held = host.rig.HeldBytes(3);
  host.Await(host.Put(bytes));
  EXPECT_GT(host.rig.HeldBytes(3), held);
}

TEST(Flow, TheBudgetFitsSlowFastAndLongLinks) {
  for (const auto& [bytes_per_s, latency] :
       {std::pair<std::uint64_t, Duration>{10 * kMiB, 50us}, {12 * kGiB, 50us}, {kGiB, 10ms}}) {
    Host host({.latency = latency, .bytes_per_s = bytes_per_s, .window_bytes = 4 * kMiB});
    const Bytes bytes = host.rig.RandomBytes(4 * kMiB);
    Duration last{};
    for (std::uint64_t step = 1; step <= 2; ++step) {
      for (int rank = 0; rank < 40; ++rank) host.Put(bytes, Generation{step});
      host.AwaitAll();
      last = host.Await(host.ranks.back());
    }
    EXPECT_LT(last, TimeFor(40 * bytes.size(), bytes_per_s) * 1.2 + 10 * latency) << bytes_per_s;
  }
}

// As with TCP's slow start, a fragment takes several round trips although nothing queues.
TEST(Flow, ConnectionsWithSmallWindowsDoNotShrinkTheBudget) {
  Host host({.latency = 10ms, .bytes_per_s = kGiB, .window_bytes = 32 * kKiB});
  const Bytes bytes = host.rig.RandomBytes(2 * kMiB);
  for (int rank = 0; rank < 100; ++rank) host.Put(bytes);
  EXPECT_LT(host.AwaitAll(), 1500ms);
}

constexpr sim::Link kColdLink{
    .latency = 1500us, .bytes_per_s = 400 * kMiB, .window_bytes = 64 * kKiB};

TEST(Flow, AHostThatIsStoppedForAThirdOfTheTimeUsesTheRest) {
  Host host(kColdLink);
  const Bytes bytes = host.rig.RandomBytes(4 * kMiB);
  for (int rank = 0; rank < 64; ++rank) host.Put(bytes);
  while (!host.ranks.back().took) {
    host.rig.world().network().Stall(Rig::kClientHost, 10ms);
    host.rig.world().RunFor(30ms);
  }
  EXPECT_LT(host.AwaitAll(), TimeFor(64 * bytes.size(), kColdLink.bytes_per_s) * 1.5 * 1.15);
}

TEST(Flow, DelaysThatAreNoQueueDoNotStarveAHost) {
  sim::Link link = kColdLink;
  link.jitter = 15ms;
  Host host(link);
  const Bytes bytes = host.rig.RandomBytes(4 * kMiB);
  for (int rank = 0; rank < 64; ++rank) host.Put(bytes);
  EXPECT_LT(host.AwaitAll(), TimeFor(64 * bytes.size(), link.bytes_per_s) * 2.5);
}

TEST(Flow, AnOlderStepGoesFirst) {
  Host host;
  const Bytes bytes = host.rig.RandomBytes(4 * kMiB);
  for (int rank = 0; rank < 32; ++rank) host.Put(bytes, Generation{9});
  host.rig.world().RunFor(100ms);
  // Its handshakes cross the standing queue too. At the back it would take 28 times its own time.
  EXPECT_LT(host.Await(host.Put(bytes, Generation{8})), TimeFor(5 * bytes.size()));
}

TEST(Flow, EverNewTransfersOfAnOlderStepDoNotShutANewerOneOut) {
  Host host({.bytes_per_s = 20 * kMiB});
  const Bytes bytes = host.rig.RandomBytes(2 * kMiB);
  for (int rank = 0; rank < 8; ++rank) host.Put(bytes, Generation{8});
  const Host::Rank& newer = host.Put(bytes, Generation{9});
  for (std::size_t rank = 0; rank < 80 && !newer.took; ++rank) {
    host.Await(host.ranks[rank < 8 ? rank : rank + 1]);
    host.Put(bytes, Generation{8});
  }
  EXPECT_LT(newer.took.value_or(1h), 1s + TimeFor(4 * bytes.size(), 20 * kMiB));
}

TEST(Flow, SmallPutsDoNotQueueBehindLargeOnes) {
  Host host;
  const Bytes large = host.rig.RandomBytes(16 * kMiB);
  for (int rank = 0; rank < 16; ++rank) host.Put(large);
  host.rig.world().RunFor(100ms);
  for (const std::size_t size : {4 * kKiB, 512 * kKiB}) {
    const Bytes small = host.rig.RandomBytes(size);
    EXPECT_LT(host.Await(host.Put(small)), 100ms) << size;
  }
}

TEST(Flow, ASmallStreamDoesNotWaitForItsHostsBulkStep) {
  for (const int small_ranks : {1, 16}) {
    Host host;
    const Bytes bulk = host.rig.RandomBytes(2 * kMiB);
    const Bytes small = host.rig.RandomBytes(512 * kKiB);
    for (int rank = 0; rank < 128; ++rank) host.Put(bulk, Generation{1}, "bulk");
    for (std::uint64_t step = 2; step < 6; ++step) {
      host.rig.world().RunFor(100ms);
      for (int rank = 0; rank < small_ranks; ++rank) host.Put(small, Generation{step}, "coupling");
      EXPECT_LT(host.Await(host.ranks.back()), 50ms + 2 * TimeFor(small.size() * small_ranks));
    }
    EXPECT_LT(host.AwaitAll(), TimeFor(128 * bulk.size() + 4 * small.size() * small_ranks) * 1.05);
  }
}

TEST(Flow, ASmallStreamThatNeverRestsLeavesTheBulkStepHalfOfTheLink) {
  Host host;
  const Bytes bulk = host.rig.RandomBytes(2 * kMiB);
  const Bytes small = host.rig.RandomBytes(512 * kKiB);
  for (int rank = 0; rank < 48; ++rank) host.Put(bulk, Generation{1}, "bulk");
  for (int rank = 0; rank < 8; ++rank) host.Put(small, Generation{2}, "coupling");
  for (std::size_t rank = 48; !host.ranks[47].took; ++rank) {
    host.Await(host.ranks[rank]);
    host.Put(small, Generation{rank}, "coupling");
  }
  EXPECT_LT(host.Await(host.ranks[47]), TimeFor(48 * bulk.size()) * 2);
}

TEST(Flow, StreamsOfOneSizeShareOneQueue) {
  Host host;
  const Bytes bytes = host.rig.RandomBytes(4 * kMiB);
  for (int member = 0; member < 32; ++member) host.Put(bytes, kGeneration, std::to_string(member));
  EXPECT_LT(host.Await(host.ranks[0]), TimeFor(3 * bytes.size()));
}

TEST(Flow, RanksKeepTheirTurnsOnALinkWhereOneRequestOutlastsAClaim) {
  for (const std::uint64_t bytes_per_s : {4 * kMiB, 12 * kMiB}) {
    Host host({.bytes_per_s = bytes_per_s});
    const Bytes bytes = host.rig.RandomBytes(kMiB);
    for (int rank = 0; rank < 64; ++rank) host.Put(bytes);
    EXPECT_LT(host.Await(host.ranks[7]), TimeFor(16 * bytes.size(), bytes_per_s));
    EXPECT_LT(host.AwaitAll(), TimeFor(64 * bytes.size(), bytes_per_s) * 1.2) << bytes_per_s;
  }
}

TEST(Flow, SmallPutsTakeLittleLongerThanTheSameBytesInLargeOnes) {
  Host host;
  const Bytes bytes = host.rig.RandomBytes(80 * kKiB);
  for (int rank = 0; rank < 256; ++rank) host.Put(bytes);
  EXPECT_LT(host.AwaitAll(), TimeFor(256 * bytes.size()) * 1.3);
}

TEST(Flow, ReadersAndWritersDoNotStarveEachOther) {
  Host host;
  const Bytes bytes = host.rig.RandomBytes(8 * kMiB);
  const Placement placement = host.rig.MustPut(bytes);
  for (int rank = 0; rank < 32; ++rank) host.Put(bytes, Generation{1});
  host.rig.world().RunFor(100ms);
  Bytes got(bytes.size());
  EXPECT_LT(host.Await(host.Get(placement, got)), 250ms);
  EXPECT_TRUE(got == bytes);
}

TEST(Flow, ARankThatStopsWithAShareDelaysItsNeighboursByUnder100Ms) {
  for (const auto stop : {&sim::Process::Kill, &sim::Process::Pause}) {
    Host host;
    const Bytes bytes = host.rig.RandomBytes(16 * kMiB);
    Host::Rank& first = host.Put(bytes);
    host.rig.world().RunFor(20ms);
    const Host::Rank& second = host.Put(bytes);
    (first.client.process.*stop)();
    EXPECT_LT(host.Await(second), TimeFor(bytes.size()) + 100ms);
  }
}

TEST(Flow, ARankThatWasPausedForSecondsFinishesItsPut) {
  Host host;
  const Bytes bytes = host.rig.RandomBytes(8 * kMiB);
  Host::Rank& first = host.Put(bytes);
  host.rig.world().RunFor(10ms);
  first.client.process.Pause();
  host.rig.world().RunFor(3s);
  for (int rank = 0; rank < 4; ++rank) host.Put(bytes);
  host.rig.world().RunFor(10ms);
  first.client.process.Resume();
  EXPECT_LT(host.Await(first), 4s);
  host.AwaitAll();
}

TEST(Flow, AClientWithMorePutsThanSeatsLeavesSomeToItsNeighbour) {
  Host host;
  const Bytes bytes = host.rig.RandomBytes(256 * kKiB);
  const Rig::Client crowded = host.rig.NewClient();
  std::vector<std::unique_ptr<Transfer>> puts(600);
  std::size_t stored = 0;
  for (auto& put : puts) {
    put = crowded.path->Put(PutOf(bytes), [&](const auto& result) { stored += result ? 1 : 0; });
  }
  EXPECT_LT(host.Await(host.Put(bytes)), TimeFor(100 * bytes.size()));
  EXPECT_TRUE(host.rig.world().RunUntil([&] { return stored == puts.size(); }, 10s));
}

TEST(Flow, AGetMovesBeforeAnyFragmentIsWhole) {
  Host host({.bytes_per_s = kMiB, .window_bytes = 4 * kKiB});
  Bytes bytes = host.rig.RandomBytes(2 * kMiB);
  GetJob job = GetOf(host.rig.MustPut(bytes), bytes);
  job.errand = std::make_shared<Errand>("s");
  const Rig::Client client = host.rig.NewClient();
  const auto get = client.path->Get(job, [](const Status&) {});
  host.rig.world().RunFor(200ms);
  EXPECT_GT(job.errand->moved_at(), host.rig.world().Now() - 100ms);
}

TEST(Flow, AWaitBehindNeighboursThatFailIsNoProgress) {
  Host host({.bytes_per_s = 8 * kMiB});
  Bytes bytes = host.rig.RandomBytes(2 * kMiB);
  GetJob job = GetOf(host.rig.MustPut(bytes), bytes);
  for (const NodeId node : {0, 1}) host.rig.node(node).process->Pause();
  int failed = 0;
  while (host.ranks.size() < 64) {
    Host::Rank& rank = host.ranks.emplace_back(host.rig.NewClient());
    job.errand = std::make_shared<Errand>("s");
    rank.transfer = rank.client.path->Get(job, [&](const Status& got) { failed += got ? 0 : 1; });
  }
  ASSERT_TRUE(host.rig.world().RunUntil([&] { return failed > 0; }, 120s));
  const Instant first_failure = host.rig.world().Now();
  EXPECT_GT(job.errand->moved_at(), first_failure - 1s);
  host.rig.world().RunFor(1s);
  EXPECT_LE(job.errand->moved_at(), first_failure);
}

TEST(Flow, RanksThatStopWhileTheyDozeHoldTheOthersUpOnceAndBriefly) {
  for (Duration stop_at = 100ms; stop_at < 200ms; stop_at += 15ms) {
    Host host;
    const Bytes bytes = host.rig.RandomBytes(512 * kKiB);
    for (int rank = 0; rank < 128; ++rank) host.Put(bytes);
    host.rig.world().RunFor(stop_at);
    for (int rank = 0; rank < 112; ++rank) host.ranks[rank].client.process.Pause();
    EXPECT_LT(host.Await(host.ranks.back()), stop_at + 250ms + TimeFor(8 * kMiB));
  }
}

TEST(Flow, ARankThatOnlyWaitsForACoreKeepsItsPlaceForAWhile) {
  Host host;
  const Bytes bytes = host.rig.RandomBytes(4 * kMiB);
  for (int rank = 0; rank < 8; ++rank) host.Put(bytes);
  host.rig.world().RunFor(1ms);
  for (int rank = 0; rank < 7; ++rank) host.ranks[rank].client.process.Starve();
  const Duration took = host.Await(host.ranks.back());
  EXPECT_GT(took, 500ms);
  EXPECT_LT(took, 1300ms);
}

TEST(Flow, RanksThatFindNoSeatWaitTheirTurn) {
  Host host;
  const Bytes bytes = host.rig.RandomBytes(256 * kKiB);
  for (int rank = 0; rank < 600; ++rank) host.Put(bytes);
  EXPECT_GT(host.Await(host.ranks.back()), host.Await(host.ranks[400]));
}

// The calls to those that have died are lost, and must not leave their seats empty.
TEST(Flow, RanksThatWaitForSeatsAreCalledInOrderPastTheDead) {
  Host host({.bytes_per_s = 2 * kGiB});
  const Bytes bytes = host.rig.RandomBytes(128 * kKiB);
  for (int rank = 0; rank < 1200; ++rank) host.Put(bytes);
  for (int rank = 512; rank < 1100; ++rank) host.ranks[rank].client.process.Kill();
  EXPECT_LT(host.Await(host.ranks[1100]), host.Await(host.ranks.back()));
  EXPECT_LT(host.Await(host.ranks.back()), 300ms);
}

TEST(Flow, TheBudgetIsWaivedOnlyWhileNoByteCrossesALink) {
  sim::World world(1);
  for (const bool tunnelled : {false, true}) {
    Board board(world.Spawn("host").loop(), "board", [] {});
    const auto budget = [&](Traffic traffic) {
      board.Allot(traffic);
      return board.Budget(traffic);
    };
    board.NoteAsked(3);
    EXPECT_EQ(budget(Traffic::kPuts), kFirstBudgetBytes);
    board.NoteOnThisHost(3);
    EXPECT_GT(budget(Traffic::kPuts), 64 * kFirstBudgetBytes);
    EXPECT_EQ(budget(Traffic::kRepairs), kFirstBudgetBytes);
    if (tunnelled) {
      board.Adapt(Traffic::kPuts, kFirstBudgetBytes, {.path = 50us, .queued = 1s}, true);
    } else {
      board.NoteAsked(4);
    }
    EXPECT_EQ(budget(Traffic::kPuts), kFirstBudgetBytes);
  }
}

TEST(Flow, MoreRanksThanSeatsAllFinish) {
  Host host(sim::Link{});
  const Bytes bytes = host.rig.RandomBytes(256 * kKiB);
  for (int rank = 0; rank < 600; ++rank) host.Put(bytes);
  EXPECT_LT(host.AwaitAll(), 1s);
}

}  // namespace
}  // namespace sluice::transfer
