// Writers and readers on many hosts, behind a switch. Times are the simulator's, and so exact.
#include <algorithm>

#include "transfer/flow/node_path.h"
#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

constexpr std::size_t kSiteNodes = 7;
constexpr std::size_t kModelHosts = 3;
constexpr std::size_t kWriters = 24;
constexpr std::size_t kReaders = 12;
constexpr std::size_t kShareBytes = 3 * kMiB;

struct Layout {
  std::size_t reader_hosts = 2;  // 0: the readers are on the model's.
  std::uint64_t node_bytes_per_s = 100 * kMiB;
  std::uint64_t rank_bytes_per_s = 800 * kMiB;
  std::uint64_t port_bytes = 8 * kMiB;
  Duration latency = 50us;
  std::int64_t drift_ppm = 0;  // Of the ranks' clocks.
  bool beyond_host = false;

  [[nodiscard]] sim::Link LinkOf(std::uint64_t bytes_per_s) const {
    return {.latency = latency,
            .bytes_per_s = bytes_per_s,
            .port_bytes = port_bytes,
            .queues_beyond_host = beyond_host};
  }
};

class Site {
 public:
  explicit Site(const Layout& layout)
      : rig({.nodes = kSiteNodes,
             .policy = {},
             .arena_bytes = 32 * kMiB,
             .link = layout.LinkOf(layout.node_bytes_per_s)}) {
    const auto on = [&](const std::string& host) {
      rig.world().network().SetLink(host, layout.LinkOf(layout.rank_bytes_per_s));
      rig.world().network().SetClock(host, 1h + host.back() * 7s, layout.drift_ppm);
      return rig.NewClient(host);
    };
    for (std::size_t rank = 0; rank < kWriters; ++rank) {
      writers_.push_back({on(fmt::format("model{}", rank % kModelHosts))});
    }
    for (std::size_t rank = 0; rank < kReaders; ++rank) {
      readers_.push_back(
          {on(layout.reader_hosts == 0 ? fmt::format("model{}", rank % kModelHosts)
                                       : fmt::format("reader{}", rank % layout.reader_hosts))});
    }
    for (std::size_t rank = 0; rank < kReaders; ++rank) {
      backlog_.push_back(rig.MustPut(bytes_, static_cast<double>(rank) / kReaders));
    }
  }

  // The slowest writer's time. The step is freed at once.
  Duration PutStep() {
    const Instant began = rig.world().Now();
    std::size_t stored = 0;
    step_ = Generation{static_cast<std::uint64_t>(step_) + 1};
    for (std::size_t rank = 0; rank < kWriters; ++rank) {
      PutJob job = PutOf(bytes_, static_cast<double>(rank) / kWriters);
      job.generation = step_;
      writers_[rank].transfer = writers_[rank].client.path->Put(job, [&](const auto& result) {
        EXPECT_TRUE(result);
        ++stored;
      });
    }
    Check(rig.world().RunUntil([&] { return stored == kWriters; }, 120s), "the step is stored");
    for (NodeId node = 0; node < kSiteNodes; ++node) rig.node(node).store->Drop(step_);
    return rig.world().Now() - began;
  }
  Duration CalmStall() {
    PutStep();
    rig.world().RunFor(1s);
    const Duration stall = PutStep();
    rig.world().RunFor(1s);
    return stall;
  }

  // They read for ever.
  void StartReaders() {
    for (std::size_t rank = 0; rank < kReaders; ++rank) Read(rank);
  }
  void StartReader(std::size_t rank) { Read(rank); }
  Duration TimeOfOneGet(std::size_t rank) {
    const Instant began = rig.world().Now();
    Bytes got(kShareBytes);
    EXPECT_TRUE(rig.Await<void>([&](auto done) {
      return readers_[rank].client.path->Get(GetOf(backlog_[rank], got), done);
    }));
    EXPECT_EQ(DigestOf(got), digest_);
    return rig.world().Now() - began;
  }
  void KillReader(std::size_t rank) {
    readers_[rank].client.process.Kill();
    readers_[rank].transfer.reset();
  }
  // In bytes a second.
  double ReadRateDuring(const std::function<void()>& what) {
    const Instant began = rig.world().Now();
    const std::uint64_t before = rig.BytesSentByNodes();
    what();
    return static_cast<double>(rig.BytesSentByNodes() - before) /
           ((rig.world().Now() - began) / 1.0s);
  }
  double ReadRateFor(Duration time) {
    return ReadRateDuring([&] { rig.world().RunFor(time); });
  }
  // What a control message meets on its way from a node and back, on average.
  Duration SmallPutTime() {
    const Bytes small(64);
    Duration sum{};
    for (int i = 0; i < 20; ++i) {
      rig.MustPut(small, i / 20.0);
      sum += rig.took();
    }
    return sum / 20;
  }

  Rig rig;

 private:
  struct Rank {
    Rig::Client client;
    std::unique_ptr<Transfer> transfer{};
    Bytes got{};
  };

  void Read(std::size_t rank) {
    Rank& reader = readers_[rank];
    reader.got.assign(kShareBytes, {});
    reader.transfer = reader.client.path->Get(GetOf(backlog_[rank], reader.got),
                                              [this, rank](const Status& status) {
                                                EXPECT_TRUE(status);
                                                EXPECT_EQ(DigestOf(readers_[rank].got), digest_);
                                                Read(rank);
                                              });
  }

  Bytes bytes_ = rig.RandomBytes(kShareBytes);
  Digest digest_ = DigestOf(bytes_);
  std::vector<Placement> backlog_;
  std::deque<Rank> writers_;
  std::deque<Rank> readers_;
  Generation step_ = kGeneration;
};

// The model never pauses for these steps.
void ExpectPutsAndReadsToOverlap(const Layout& layout, double most_stall, double least_reading) {
  Site site(layout);
  const Duration calm = site.CalmStall();
  site.StartReaders();
  site.rig.world().RunFor(100ms);
  const double alone = site.ReadRateFor(200ms);
  const double beside = site.ReadRateDuring([&] {
    for (int step = 0; step < 3; ++step) EXPECT_LT(site.PutStep() * 1.0 / calm, most_stall);
  });
  EXPECT_GT(beside / alone, least_reading);
}

TEST(PutsFirst, ReadersOnFewHostsOrManyDoNotHoldTheModelUp) {
  for (const std::size_t hosts : {0, 2, 12}) {
    SCOPED_TRACE(hosts);
    ExpectPutsAndReadsToOverlap({.reader_hosts = hosts}, 1.15, 0.75);
  }
}

TEST(PutsFirst, NorDoThoseThatFillTheModelsOwnLinksWhileClocksDrift) {
  for (const std::int64_t ppm : {0, 500, -500}) {
    SCOPED_TRACE(ppm);
    ExpectPutsAndReadsToOverlap({.reader_hosts = 0,
                                 .node_bytes_per_s = 800 * kMiB,
                                 .rank_bytes_per_s = 200 * kMiB,
                                 .drift_ppm = ppm},
                                1.3, 0.9);
  }
}

TEST(PutsFirst, NorDoThoseOnALongPath) {
  ExpectPutsAndReadsToOverlap({.reader_hosts = 12, .latency = 10ms}, 1.25, 0.45);
}

TEST(PutsFirst, ANodesCardIsBusyAndItsQueueShortHoweverManyHostsRead) {
  Site site({.reader_hosts = 12});
  site.StartReaders();
  site.rig.world().RunFor(200ms);
  EXPECT_GT(site.ReadRateFor(300ms), 0.8 * kSiteNodes * Layout().node_bytes_per_s);
  EXPECT_LT(site.SmallPutTime(), 3ms);
}

// With no pace, the readers get three quarters of the links, and a small put takes 13 ms.
TEST(PutsFirst, AQueueBeyondTheNodesHostIsShortenedAtLittleCostToReaders) {
  Site site({.beyond_host = true});
  site.StartReaders();
  site.rig.world().RunFor(300ms);
  EXPECT_GT(site.ReadRateFor(300ms), 0.72 * kSiteNodes * Layout().node_bytes_per_s);
  EXPECT_LT(site.SmallPutTime(), 9ms);
}

// Each host's replies queue at its own port, so no pace suits both.
TEST(PutsFirst, ASlowHostDoesNotSetThePaceForAFastOne) {
  Site site({.reader_hosts = 2, .rank_bytes_per_s = 400 * kMiB});
  site.rig.world().network().SetLink("reader1", Layout().LinkOf(20 * kMiB));
  site.StartReaders();
  site.rig.world().RunFor(300ms);
  EXPECT_GT(site.ReadRateFor(700ms), 0.9 * 420 * kMiB);
}

// The slow host has set the pace long before each of these gets.
TEST(PutsFirst, NorForAFastOneThatReadsOnlyNowAndThen) {
  for (const std::uint64_t slow : {40 * kMiB, 120 * kMiB}) {
    Site site({.reader_hosts = 2, .rank_bytes_per_s = 400 * kMiB});
    site.rig.world().network().SetLink("reader1", Layout().LinkOf(slow));
    const Duration alone = site.TimeOfOneGet(0);
    for (std::size_t rank = 1; rank < kReaders; rank += 2) site.StartReader(rank);
    for (const Duration pause : {400ms, 150ms, 150ms, 400ms}) {
      site.rig.world().RunFor(pause);
      EXPECT_LT(site.TimeOfOneGet(0) * 1.0 / alone, 2) << slow / kMiB;
    }
  }
}

TEST(PutsFirst, AGroupThatCatchesUpDoesNotHoldUpItsHostsOtherReaders) {
  Rig rig({.nodes = kSiteNodes,
           .policy = {},
           .arena_bytes = 32 * kMiB,
           .link = Layout().LinkOf(200 * kMiB)});
  rig.world().network().SetLink("readers", Layout().LinkOf(200 * kMiB));
  const Bytes bytes = rig.RandomBytes(2 * kMiB);
  struct Reader {
    Rig::Client client;
    Bytes got;
    std::unique_ptr<Transfer> transfer{};
    int steps = 0;
  };
  std::deque<Reader> readers;
  std::function<void(Reader&, const GetJob&)> read = [&](Reader& reader, const GetJob& job) {
    reader.transfer = reader.client.path->Get(job, [&, job](const Status& status) {
      EXPECT_TRUE(status);
      ++reader.steps;
      read(reader, job);
    });
  };
  const auto start = [&](std::string_view group, Generation step, int ranks) {
    PutJob put = PutOf(bytes);
    put.generation = step;
    const Result<StoredPut> stored =
        rig.Await<StoredPut>([&](auto done) { return rig.path().Put(put, done); });
    ASSERT_TRUE(stored);
    for (int rank = 0; rank < ranks; ++rank) {
      Reader& reader = readers.emplace_back(rig.NewClient("readers"), Bytes(bytes.size()));
      GetJob job = GetOf(stored->placement, reader.got);
      job.generation = step;
      job.errand = std::make_shared<Errand>("ocean", group);
      read(reader, job);
    }
  };
  start("archive", Generation{8}, 4);
  start("atmosphere", Generation{9}, 4);
  const int before = readers.front().steps;
  rig.world().RunFor(800ms);
  EXPECT_GE(readers.back().steps, 6);  // An even share is 10, and the order of steps gives 1.
  EXPECT_GE(readers.front().steps - before, 6);
}

TEST(PutsFirst, AFastCardIsKeptBusyToo) {
  constexpr std::uint64_t kRate = kGiB;
  Site site({.reader_hosts = 12, .node_bytes_per_s = kRate, .rank_bytes_per_s = 4 * kRate});
  site.StartReaders();
  site.rig.world().RunFor(40ms);
  EXPECT_GT(site.ReadRateFor(40ms), 0.8 * kSiteNodes * kRate);
}

TEST(PutsFirst, ReadersThatDieInLineHoldNobodyUp) {
  Site site({.reader_hosts = 12});
  site.StartReaders();
  site.rig.world().RunFor(200ms);
  for (std::size_t rank = 0; rank < kReaders; rank += 2) site.KillReader(rank);
  EXPECT_GT(site.ReadRateFor(200ms), 0.6 * kSiteNodes * Layout().node_bytes_per_s);
}

// A reboot gives a node's clock a new origin, which the ranks' hosts must learn under load.
TEST(PutsFirst, NodesThatRestartWithOtherClocksCostNoLastingStall) {
  Site site({});
  const Duration calm = site.CalmStall();
  site.StartReaders();
  const double before = site.ReadRateFor(200ms);
  for (const NodeId node : {1, 2}) {
    site.rig.Crash(node);
    site.rig.world().network().SetClock(Rig::HostOf(node), node == 1 ? 20ms : 50min, 0);
    site.rig.Start(node);
    site.rig.world().RunFor(100ms);
  }
  EXPECT_LT(site.PutStep() * 1.0 / calm, 1.2);
  EXPECT_GT(site.ReadRateFor(200ms) / before, 0.9);
}

TEST(PutsFirst, ARebuildThatIsToldToWaitSendsNothingAndThenFinishes) {
  Rig rig;
  const Placement placement = rig.MustPut(rig.RandomBytes(kMiB));
  const std::uint64_t sent = rig.BytesSentByNodes();
  const Instant until = rig.world().Now() + 1s;
  RecoverJob job{StripedFragment::Of(kGeneration, placement, 0)};
  job.deference = [&] {
    EXPECT_EQ(rig.BytesSentByNodes(), sent);
    return rig.world().Now() < until ? Deference::kWaits : Deference::kSharesWithPuts;
  };
  EXPECT_TRUE(rig.Await<SharedBody>([&](auto done) { return rig.path().Recover(job, done); }));
  EXPECT_GE(rig.took(), 1s);
  EXPECT_LT(rig.took(), 1050ms);
}

TEST(HeedingLoss, GetsKeepWithinASwitchThatHoldsLessThanTheirAim) {
  constexpr std::uint64_t kRate = 600 * kMiB;
  Site site({.reader_hosts = 1,
             .node_bytes_per_s = kRate,
             .rank_bytes_per_s = kRate,
             .port_bytes = 2 * kMiB});
  site.StartReaders();
  site.rig.world().RunFor(200ms);
  const std::uint64_t before = site.rig.world().network().Overflows("reader0");
  EXPECT_GT(site.ReadRateFor(1s), 0.7 * kRate);
  EXPECT_LT(site.rig.world().network().Overflows("reader0") - before, 1500);
}

TEST(HeedingLoss, OnlyLossInAQueueCountsAndOnlyIfItIsFrequent) {
  const Legs legs{.path = 100us};
  EXPECT_FALSE(ShowsOverflow({.whole = 25ms, .streaming = 25ms - legs.path}, legs));
  EXPECT_TRUE(ShowsOverflow({.whole = 25ms, .streaming = 23ms}, legs));

  const auto budget_with_loss_in = [&](int every) {
    std::uint64_t budget = 8 * kMiB;
    LossShare share{};
    for (int answer = 1; answer <= 1000; ++answer) {
      const Delay delay{.path = legs.path, .queued = 2ms, .overflowed = answer % every == 0};
      share = NextLossShare(share, delay);
      budget = NextBudget(budget, 256 * kKiB, delay, share);
    }
    return budget;
  };
  EXPECT_GT(budget_with_loss_in(25), 64 * kMiB);
  EXPECT_LT(budget_with_loss_in(2), kMiB);
  EXPECT_GT(budget_with_loss_in(1), 256 * kKiB);
}

// The node's clock wraps around meanwhile. A queue on the way there stands for a minute.
TEST(NodePath, DriftIsNotTakenForAQueueOnTheWayBack) {
  for (const int ppm : {-500, 0, 190}) {
    NodePath path{};
    const auto note = [&](Duration at, Duration there, Duration back) {
      const auto offset = static_cast<std::uint32_t>(at / 1us * ppm / 1'000'000) - 2000U;
      const auto micros = [](Duration time) { return static_cast<std::uint32_t>(time / 1us); };
      return path.Note({.whole = 100us + there + back,
                        .crossings = {{micros(there) - offset, micros(back) + offset}}},
                       Instant(1h + at));
    };
    note(0s, 0s, 0s);
    for (Duration at = 1s; at < 1min; at += 1s) EXPECT_EQ(note(at, 5ms, 0s).back, 0s) << ppm;
    note(1min, 0s, 0s);
    EXPECT_NEAR(note(1min + 100ms, 5ms, 8ms).back / 1us, 8000, 100) << ppm;
  }
}

}  // namespace
}  // namespace sluice::transfer
