// A host's readers of thin columns, which queue and so carry each other's gets. Times are the
// simulator's, and so exact.
#include <algorithm>
#include <set>

#include "transfer/combining/orders.h"
#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

class Columns {
 public:
  static constexpr std::size_t kPuts = 24;
  static constexpr std::size_t kRows = 32;  // In each put.
  static constexpr std::size_t kColumnBytes = 128;
  static constexpr std::size_t kColumns = 96;
  static constexpr std::size_t kRowBytes = kColumns * kColumnBytes;
  static constexpr std::uint64_t kBytesPerS =
      12 * kMiB;  // Of few nodes together, or else of the host.
  static constexpr NodeId kInOneLane = 6;
  static constexpr NodeId kInManyLanes = 64;

  struct Reader {
    Rig::Client client;
    Bytes got{};
    Bytes expected{};
    GetJob job{};
    std::unique_ptr<Transfer> transfer{};
    std::optional<Status> outcome{};
    Instant ended_at{};
  };

  explicit Columns(std::uint64_t seed = 1, NodeId nodes = kInOneLane, std::uint32_t data = 8)
      : rig({.nodes = nodes,
             .policy = {.data = data,
                        .min_fragment_bytes = 16 * kKiB,
                        .max_fragment_bytes = 64 * kKiB},
             .seed = seed}) {
    for (std::size_t put = 0; put < kPuts; ++put) {
      puts.push_back(rig.MustPut(bytes.emplace_back(rig.RandomBytes(kRows * kRowBytes))));
    }
    sim::Network& network = rig.world().network();
    const bool few = nodes == kInOneLane;
    const sim::Link switched{.bytes_per_s = kBytesPerS, .port_bytes = 4 * kMiB};
    for (NodeId node = 0; node < nodes; ++node) {
      network.SetLink(Rig::HostOf(node),
                      few ? sim::Link{.bytes_per_s = kBytesPerS / nodes} : switched);
    }
    if (!few) network.SetLink(Rig::kClientHost, switched);
    if (!few) network.SetLink("stranger", switched);
    // So that the host's budget fits the link. The first would queue 170 ms of bytes on it.
    Bytes into(kRows * kRowBytes);
    GetJob all{kGeneration, puts};
    const geometry::Strided whole{.run_bytes = into.size()};
    for (std::uint32_t put = 0; put < kPuts; ++put)
      all.parts.push_back({put, whole, into.data(), whole});
    EXPECT_TRUE(rig.Get(all));
  }

  Reader& Read(std::size_t column, const std::string& host = Rig::kClientHost,
               std::size_t first_put = 0) {
    Reader& reader = readers.emplace_back(rig.NewClient(host));
    constexpr std::size_t kShare = kRows * kColumnBytes;
    reader.got.resize((kPuts - first_put) * kShare);
    GetJob& job = reader.job = {.generation = kGeneration, .errand = std::make_shared<Errand>("s")};
    for (std::size_t put = first_put; put < kPuts; ++put) {
      const geometry::Strided source{
          static_cast<std::int64_t>(column * kColumnBytes), kColumnBytes, {{kRows, kRowBytes}}};
      job.parts.push_back({static_cast<std::uint32_t>(job.puts.size()),
                           source,
                           &reader.got[job.puts.size() * kShare],
                           {.run_bytes = kShare}});
      job.puts.push_back(puts[put]);
      reader.expected.resize(reader.expected.size() + kShare);
      geometry::Gather(bytes[put].data(), source, 0, ByteSpan(reader.expected).last(kShare));
    }
    reader.transfer = reader.client.path->Get(job, [this, &reader](const Status& outcome) {
      EXPECT_FALSE(std::exchange(reader.outcome, outcome)) << "called back twice";
      reader.ended_at = rig.world().Now();
    });
    return reader;
  }
  void ReadAll() {
    for (std::size_t column = 0; column < kColumns; ++column) Read(column * 7 % kColumns);
  }

  // Gives the time at which the last of them ended.
  Instant ExpectRight(const std::function<bool(const Reader&)>& counts = &Columns::IsAlive) {
    Instant last{};
    for (const Reader& reader : readers) {
      if (!counts(reader)) continue;
      EXPECT_TRUE(rig.world().RunUntil([&] { return reader.outcome.has_value(); }, 30s));
      EXPECT_TRUE(reader.outcome && *reader.outcome);
      EXPECT_TRUE(reader.got == reader.expected);
      last = std::max(last, reader.ended_at);
    }
    return last;
  }
  static bool IsAlive(const Reader& reader) { return reader.client.process.alive(); }

  std::uint64_t Requests(const std::string& host) {
    std::uint64_t sum = 0;
    for (NodeId node = 0; node < rig.map().nodes.size(); ++node) {
      sum +=
          rig.world().network().Messages(host, Rig::HostOf(node), rig.map().nodes[node].data.port);
    }
    return sum;
  }

  Rig rig;
  std::vector<Bytes> bytes;
  std::vector<Placement> puts;
  std::deque<Reader> readers;
};

TEST(CombinedGets, NeighboursThatQueueAskFarLessOftenThanStrangers) {
  Columns step;
  for (std::size_t column = 0; column < Columns::kColumns; ++column) {
    step.Read(column, fmt::format("stranger{}", column));
  }
  step.ExpectRight();
  const std::uint64_t alone = Columns::kColumns * step.Requests("stranger0");
  const std::uint64_t before = step.Requests(Rig::kClientHost);
  step.ReadAll();
  step.ExpectRight();
  EXPECT_LT(step.Requests(Rig::kClientHost) - before, alone * 2 / 3);
}

TEST(CombinedGets, ACarrierAsksFewOfManyNodesForMuchEach) {
  for (const std::uint32_t data : {8, 1}) {
    SCOPED_TRACE(data);
    Columns step(1, Columns::kInManyLanes, data);
    step.Read(0, "stranger");
    step.ExpectRight();
    const std::uint64_t alone = Columns::kColumns * step.Requests("stranger");
    const std::uint64_t before = step.Requests(Rig::kClientHost);
    step.ReadAll();
    step.ExpectRight();
    EXPECT_LT(step.Requests(Rig::kClientHost) - before, alone / (data == 1 ? 5 : 10));
  }
}

TEST(CombinedGets, BytesThatSeveralWantCrossTheLinkOnce) {
  Columns step;
  const std::uint64_t before = step.rig.BytesSentByNodes();
  for (int reader = 0; reader < 100; ++reader) step.Read(3);
  step.ExpectRight();
  EXPECT_LT(step.rig.BytesSentByNodes() - before, 40 * step.readers[0].got.size());
}

void ExpectALostPutToFailOnlyThoseWhoWantIt(NodeId nodes) {
  Columns step(1, nodes);
  step.puts[0].put = PutId{12345};
  const auto spared = [](const Columns::Reader& reader) {
    return reader.got.size() < Columns::kPuts * Columns::kRows * Columns::kColumnBytes;
  };
  for (std::size_t column = 0; column < Columns::kColumns; ++column) {
    step.Read(column, Rig::kClientHost, column % 4 == 3 ? 0 : 1);
  }
  step.ExpectRight(spared);
  step.rig.world().RunFor(10s);
  for (const Columns::Reader& reader : step.readers) {
    if (spared(reader)) continue;
    EXPECT_TRUE(FailsWith(reader.outcome.value(), Code::kDataLost));
  }
}

TEST(CombinedGets, ALostPutFailsOnlyThoseWhoWantIt) {
  ExpectALostPutToFailOnlyThoseWhoWantIt(Columns::kInOneLane);
  ExpectALostPutToFailOnlyThoseWhoWantIt(Columns::kInManyLanes);
}

TEST(CombinedGets, ALostNodesLaneIsRebuilt) {
  Columns step(1, Columns::kInManyLanes);
  step.ReadAll();
  step.rig.world().RunFor(100ms);
  step.rig.Crash(5);
  step.ExpectRight();
}

// The default timeout begins anew whenever a get's errand moves.
TEST(CombinedGets, ToCarryOrBeCarriedInVainIsNoProgress) {
  Columns step;
  sim::World& world = step.rig.world();
  step.rig.Crash(4);
  step.rig.Crash(5);
  for (std::size_t column = 0; column < 32; ++column) step.Read(column);
  // As of each failure.
  std::map<const Columns::Reader*, std::vector<Instant>> moves;
  const std::function<void(Columns::Reader&)> insist = [&](Columns::Reader& reader) {
    reader.transfer = reader.client.path->Get(reader.job, [&](const Status& outcome) {
      EXPECT_TRUE(FailsWith(outcome, Code::kUnavailable));
      moves[&reader].push_back(reader.job.errand->moved_at());
      insist(reader);
    });
  };
  for (Columns::Reader& reader : step.readers) insist(reader);
  const auto has_retried = [&](const auto& reader) { return moves[&reader].size() >= 3; };
  ASSERT_TRUE(world.RunUntil([&] { return std::ranges::all_of(step.readers, has_retried); }, 30s));
  for (const auto& [reader, at] : moves) EXPECT_EQ(at.back(), at.front());
}

// Those whose gets ended just before several others', each with those others.
std::map<std::size_t, std::vector<std::size_t>> CarriersIn(const Columns& step) {
  std::multimap<Instant, std::size_t> by_end;
  for (const auto& reader : step.readers) by_end.emplace(reader.ended_at, by_end.size());
  std::map<std::size_t, std::vector<std::size_t>> carriers;
  for (auto next = by_end.begin(); next != by_end.end();) {
    const auto [ended_at, carrier] = *next;
    std::vector<std::size_t> riders;
    while (++next != by_end.end() && next->first < ended_at + 30us) riders.push_back(next->second);
    if (riders.size() >= 2) carriers[carrier] = riders;
  }
  return carriers;
}

TEST(CombinedGets, ACarrierThatStopsDelaysTheOthersByUnderAQuarterSecond) {
  enum Fate : std::uint8_t { kKilled, kCancelled, kResumesSoon, kResumesLast, kFates };
  constexpr Duration kShortestLoad = 30ms;  // Any earlier, it may not have taken the others yet.
  std::size_t stranded = 0;
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    Columns calm(seed);
    calm.ReadAll();
    const Instant calm_end = calm.ExpectRight();
    const auto carriers = CarriersIn(calm);
    ASSERT_FALSE(carriers.empty());
    sim::Rng dice(seed);
    const auto& [carrier, riders] = *std::next(carriers.begin(), dice.Below(carriers.size()));
    const Instant due = calm.readers[carrier].ended_at;

    Columns step(seed);  // It is the same until the fault.
    sim::World& world = step.rig.world();
    step.ReadAll();
    const Duration early = dice.Between(1ns, dice.OneOf<Duration>({20us, kShortestLoad, 150ms}));
    world.RunFor(due - early - world.Now());
    Columns::Reader& victim = step.readers[carrier];
    const std::uint64_t fate = seed % kFates;
    if (fate == kKilled) victim.client.process.Kill();
    if (fate == kCancelled) victim.transfer.reset();
    if (fate >= kResumesSoon) victim.client.process.Pause();
    if (fate == kResumesSoon) {
      world.After(dice.Between(0s, 300ms), [&] { victim.client.process.Resume(); });
    }
    const auto is_other = [&](const Columns::Reader& reader) { return &reader != &victim; };
    EXPECT_LT(step.ExpectRight(is_other) - calm_end, 250ms);
    const auto end_of = [&](std::size_t rider) { return step.readers[rider].ended_at; };
    if (early <= kShortestLoad) {
      EXPECT_LT(end_of(std::ranges::max(riders, {}, end_of)) - due, 250ms);
      stranded += end_of(riders[0]) > due + 20ms ? 1 : 0;
    }
    if (fate < kResumesSoon) continue;

    // Others have its riders' slots by the time that it goes on.
    step.ReadAll();
    world.RunFor(dice.Between(0s, 300ms));
    if (fate == kResumesLast) victim.client.process.Resume();
    step.ExpectRight();
  }
  EXPECT_GT(stranded, 8);
}

// With lanes, a get is carried in several loads at once, and may carry some meanwhile.
TEST(CombinedGets, CarriersOfLanesThatStopDelayTheOthersByUnderAQuarterSecond) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Columns calm(seed, Columns::kInManyLanes);
    const Instant began = calm.rig.world().Now();
    calm.ReadAll();
    const Instant calm_end = calm.ExpectRight();

    Columns step(seed, Columns::kInManyLanes);
    sim::World& world = step.rig.world();
    step.ReadAll();
    world.RunFor(sim::Rng(seed).Between(1ms, calm_end - began - 100ms));
    // A quarter of the readers stop, so that some of them carry.
    std::set<const Columns::Reader*> victims;
    for (std::size_t at = seed % 4; at < step.readers.size(); at += 4) {
      Columns::Reader& victim = step.readers[at];
      victims.insert(&victim);
      if (seed % 3 == 0) victim.client.process.Kill();
      if (seed % 3 == 1) victim.transfer.reset();
      if (seed % 3 == 2) victim.client.process.Pause();
    }
    const auto is_other = [&](const Columns::Reader& reader) { return !victims.contains(&reader); };
    EXPECT_LT(step.ExpectRight(is_other) - calm_end, 250ms);
    if (seed % 3 != 2) continue;
    step.ReadAll();
    world.RunFor(100ms);
    for (Columns::Reader& reader : step.readers) {
      if (!is_other(reader)) reader.client.process.Resume();
    }
    step.ExpectRight();
  }
}

// Each in turn gets no core for a while, as on a host that has too few.
TEST(CombinedGets, ReadersThatWaitForACoreFetchTheirBytesOnce) {
  for (const NodeId nodes : {Columns::kInOneLane, Columns::kInManyLanes}) {
    SCOPED_TRACE(nodes);
    const auto bytes_fetched = [nodes](bool starved) {
      Columns step(1, nodes);
      sim::World& world = step.rig.world();
      sim::Rng dice(1);
      const std::uint64_t before = step.rig.BytesSentByNodes();
      step.ReadAll();
      for (Columns::Reader& reader : step.readers) {
        sim::Process& process = reader.client.process;
        for (Duration at{}; starved && at < 20s;) {
          world.After(at += dice.Between(1ms, 30ms), [&process] { process.Starve(); });
          world.After(at += dice.Between(0ms, 500ms), [&process] { process.Resume(); });
        }
      }
      step.ExpectRight();
      return step.rig.BytesSentByNodes() - before;
    };
    EXPECT_LT(bytes_fetched(true), bytes_fetched(false) * 11 / 10);
  }
}

TEST(CombinedGets, ReadersWithCoresToSpareDoNotWaitForEverForACarrierThatHasNone) {
  Columns step(1, Columns::kInManyLanes);
  step.ReadAll();
  step.rig.world().RunFor(100ms);
  const auto is_fed = [&](const Columns::Reader& reader) {
    return &reader == &step.readers.back();
  };
  for (Columns::Reader& reader : step.readers) {
    if (!is_fed(reader)) reader.client.process.Starve();
  }
  const Instant began = step.rig.world().Now();
  EXPECT_LT(step.ExpectRight(is_fed) - began, 2s);
}

// The simulator stops a process only between tasks. One that was stopped at any instruction makes
// some write long after it was due. So this writes anywhere: what lay there earlier, what lies
// elsewhere, or noise.
TEST(CombinedGets, NoWriteToTheSharedMemoryMakesAGetWrong) {
  for (std::uint64_t seed = 1; seed <= 18; ++seed) {
    SCOPED_TRACE(seed);
    Columns step(seed, seed <= 12 ? Columns::kInOneLane : Columns::kInManyLanes);
    sim::World& world = step.rig.world();
    sim::Rng dice(seed);
    step.ReadAll();
    world.RunFor(1ms);
    const ByteSpan memory = world.neighbourhoods().MemoriesNamed("gets").at(0);
    const auto draw_used = [&](std::size_t bytes) {
      const std::size_t reach = dice.OneOf<std::size_t>({16 * kKiB, memory.size() - bytes});
      std::size_t at = 0;
      for (int tries = 0; tries < 100 && memory[at = dice.Below(reach) / 8 * 8] == std::byte{};) {
        ++tries;
      }
      return memory.subspan(at, bytes);
    };
    std::vector<std::pair<ByteSpan, Bytes>> earlier;
    const std::uint64_t rarity = dice.OneOf({3, 30, 300});
    const auto scribble_until_done = [&] {
      const ByteSpan place =
          dice.Below(rarity) == 0 ? draw_used(dice.OneOf({8, 32, 128, 4096})) : ByteSpan();
      if (!place.empty()) {
        earlier.emplace_back(place, Bytes(place.begin(), place.end()));
        const auto& [then, bytes] = dice.Pick(earlier);
        if (dice.Percent(20)) std::ranges::copy(step.rig.RandomBytes(8), place.begin());
        if (dice.Percent(20))
          std::ranges::copy(earlier.back().second, draw_used(place.size()).begin());
        std::ranges::copy(bytes, then.begin());
      }
      return std::ranges::all_of(step.readers,
                                 [](const auto& each) { return each.outcome.has_value(); });
    };
    ASSERT_TRUE(world.RunUntil(scribble_until_done, 10s));
    step.ExpectRight();
  }
}

TEST(CombinedGets, MergedOrdersGiveEachItsBytesHoweverTheyOverlap) {
  Rig rig;
  sim::Rng dice(1);
  const std::array bytes{rig.RandomBytes(100 * kKiB), rig.RandomBytes(3 * kKiB)};
  const std::array puts{rig.MustPut(bytes[0]), rig.MustPut(bytes[1])};
  for (int round = 0; round < 200; ++round) {
    std::vector<Order> orders(dice.Between(1U, 5U), Order{kGeneration});
    std::vector<Bytes> expected;
    for (Order& order : orders) {
      const std::uint32_t first = dice.Below(2);
      order.puts = {puts[first], puts[1 - first], puts[first]};
      Bytes& own = expected.emplace_back();
      for (std::uint64_t runs = dice.Between(1U, 60U); runs > 0; --runs) {
        const std::uint32_t put = dice.Below(3);
        const ByteView all = bytes[(first + put) % 2];
        const std::uint32_t size = dice.OneOf<std::uint64_t>({1, 64, 64, dice.Between(1U, 2000U)});
        const std::uint64_t offset = dice.Below(all.size() - size + 1) / 64 * 64;
        order.runs.push_back({put, offset, size});
        std::ranges::copy(all.subspan(offset, size), std::back_inserter(own));
      }
    }
    GrowingScratch pool;
    MergedOrders merged(orders, pool);
    ASSERT_TRUE(rig.Get(merged.TakeJob()));
    for (std::size_t order = 0; order < orders.size(); ++order) {
      Bytes got(merged.BytesOf(order));
      merged.Gather(order, got);
      ASSERT_TRUE(got == expected[order]) << round;
    }
  }
}

}  // namespace
}  // namespace sluice::transfer
