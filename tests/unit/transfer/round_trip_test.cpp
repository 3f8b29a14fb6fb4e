// Puts and gets of all shapes, compared with a plain copy.
#include <numeric>

#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

using geometry::Strided;

// An ascending pattern inside [0, limit), from one long run to scattered single bytes.
Strided AnySelection(sim::Rng& rng, std::uint64_t limit) {
  Strided pattern;
  pattern.offset = static_cast<std::int64_t>(rng.Percent(30) ? 0 : rng.Below(limit));
  const std::uint64_t room = limit - pattern.offset;
  pattern.run_bytes = std::min(room, rng.OneOf<std::uint64_t>({1, 8, 250, 5000, 70'000, room}));
  std::uint64_t extent = pattern.run_bytes;
  for (std::uint64_t axes = rng.Below(3); axes > 0; --axes) {
    const std::uint64_t stride = extent + rng.OneOf<std::uint64_t>({1, 24, 3000, 100'000});
    const std::uint64_t count = rng.Between(1, (room - extent) / stride + 1);
    pattern.axes.insert(pattern.axes.begin(), {count, static_cast<std::int64_t>(stride)});
    extent += (count - 1) * stride;
  }
  return pattern;
}

// `bytes` positions in memory of twice that size: packed, backwards, or in runs with gaps.
Strided AnyLayout(sim::Rng& rng, std::uint64_t bytes) {
  if (bytes == 0 || rng.Percent(50)) return {.run_bytes = bytes};
  const std::uint64_t run = std::gcd(bytes, rng.OneOf<std::uint64_t>({8, 1000}));
  const auto stride = static_cast<std::int64_t>(run);
  if (rng.Percent(50)) return {0, run, {{bytes / run, 2 * stride}}};
  return {static_cast<std::int64_t>(bytes - run), run, {{bytes / run, -stride}}};
}

// Some puts of several parts each, and their bytes as one string.
struct Written {
  std::vector<Placement> placements;
  std::vector<Bytes> contents;
};

Written PutSome(Rig& rig) {
  sim::Rng& rng = rig.world().rng();
  Written written;
  for (std::uint64_t puts = rng.Between(1, 3); puts > 0; --puts) {
    PutJob job{kGeneration, {}, static_cast<double>(rng.Below(100)) / 100};
    std::deque<Bytes> memory;
    Bytes& contents = written.contents.emplace_back();
    for (std::uint64_t parts = rng.Between(1, 4); parts > 0 || contents.empty(); parts /= 2) {
      const auto bytes = rng.OneOf<std::uint64_t>(
          {0, rng.Below(100), 4096 * rng.Below(40), rng.Below(20'000), rng.Below(200'000)});
      const Bytes& source = memory.emplace_back(rig.RandomBytes(2 * bytes));
      const Strided layout = AnyLayout(rng, bytes);
      job.parts.push_back({source.data(), layout});
      for (std::uint64_t at = 0; at < bytes; ++at) contents.push_back(source[layout.OffsetOf(at)]);
    }
    const StoredPut stored = rig.Put(job).value();
    EXPECT_TRUE(WellPlaced(stored.placement, rig.map()));
    EXPECT_EQ(stored.digest, rig.DigestOnly(PutOf(contents)).value());
    written.placements.push_back(stored.placement);
  }
  return written;
}

void GetSome(Rig& rig, const Written& written) {
  sim::Rng& rng = rig.world().rng();
  GetJob job{kGeneration, written.placements, {}};
  std::deque<Bytes> targets;
  std::deque<Bytes> expected;
  for (std::uint64_t parts = rng.Between(1, 6); parts > 0; --parts) {
    const std::uint32_t put = rng.Below(written.contents.size());
    const Strided source = AnySelection(rng, written.contents[put].size());
    const Strided layout = AnyLayout(rng, source.bytes());
    job.parts.push_back({put, source, targets.emplace_back(2 * source.bytes()).data(), layout});
    Bytes& copy = expected.emplace_back(2 * source.bytes());
    for (std::uint64_t at = 0; at < source.bytes(); ++at) {
      copy[layout.OffsetOf(at)] = written.contents[put][source.OffsetOf(at)];
    }
  }
  const Status status = rig.Get(job);
  ASSERT_TRUE(status) << status.error().message;
  for (std::size_t i = 0; i < targets.size(); ++i) ASSERT_TRUE(Holds(targets[i], expected[i]));
}

void Break(Rig& rig, NodeId node) {
  switch (rig.world().rng().Below(5)) {
    case 0:
      return rig.Crash(node);
    case 1:
      return rig.node(node).process->Pause();
    case 2:
      return rig.Wipe(node);
    case 3:
      return rig.world().network().Isolate(Rig::HostOf(node));
    default:
      return rig.SetState(node, NodeState::kRemoved);
  }
}

TEST(RoundTrip, AnySelectionIsRightBeforeAndAfterAsManyLossesAsParities) {
  for (std::uint64_t seed = 1; seed <= 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    sim::Rng rng(seed);
    RigOptions options{.nodes = rng.Between(3, 20), .arena_bytes = 3 * kMiB, .seed = seed};
    options.policy.data = rng.OneOf<std::uint32_t>({1, 3, 8, 16});
    options.policy.parity = rng.Between(0, 2);
    Rig rig(options);
    const Written written = PutSome(rig);
    GetSome(rig, written);
    const std::vector<NodeId>& nodes = written.placements[0].nodes;
    if (options.policy.parity > 0) Break(rig, nodes[0]);
    if (options.policy.parity > 1) Break(rig, (nodes[0] + rng.Between(1, 2)) % options.nodes);
    GetSome(rig, written);
    GetSome(rig, written);
  }
}

// A fault that strikes within the next few transfers, and passes without destroying anything.
void DisturbSoon(Rig& rig) {
  sim::World& world = rig.world();
  world.After(world.rng().Between(0us, 1500us), [&rig, &world] {
    const auto node = static_cast<NodeId>(world.rng().Below(rig.map().nodes.size()));
    const Duration lasts = world.rng().OneOf<Duration>({100us, 100ms, 2s, 20s});
    sim::Process* process = rig.node(node).process;
    if (!process->alive()) return;
    switch (world.rng().Below(4)) {
      case 0:
        rig.Crash(node);
        return world.After(lasts, [&rig, node] { rig.Start(node); });
      case 1:
        process->Pause();
        return world.After(lasts, [process] { process->Resume(); });
      case 2:
        world.network().Cut(Rig::HostOf(node), Rig::kClientHost);
        return world.After(lasts, [&world] { world.network().Heal(); });
      default:
        return world.network().Reset(Rig::kClientHost, 50);
    }
  });
}

TEST(RoundTrip, PassingFaultsCostTimeButNeverARightAnswer) {
  int failures = 0;
  for (std::uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RigOptions options{.nodes = 3 + seed % 5, .arena_bytes = 8 * kMiB, .seed = seed};
    options.policy.parity = 1 + seed % 2;
    Rig rig(options);
    const auto until_done = [&](const auto& attempt) {
      for (int faults = 3;; faults = 0, ++failures) {
        for (; faults > 0; --faults) DisturbSoon(rig);
        auto result = attempt();
        if (result || !IsRetryable(result.error().code)) return result;
        rig.world().RunFor(1s);
      }
    };
    for (int step = 0; step < 3; ++step) {
      const Bytes contents = rig.RandomBytes(rig.world().rng().Between(1, 600'000));
      const Placement placement = until_done([&] { return rig.Put(contents); }).value().placement;
      EXPECT_TRUE(WellPlaced(placement, rig.map()));
      EXPECT_TRUE(Holds(until_done([&] { return rig.GetAll(placement); }), contents));
    }
  }
  EXPECT_GT(failures, 0) << "the faults never went beyond what parity hides";
}

TEST(RoundTrip, AnEmptyPutOrGetSucceedsWithoutNodes) {
  Rig rig({.nodes = 0});
  const StoredPut stored = rig.Put(PutJob{kGeneration, {}}).value();
  EXPECT_TRUE(stored.placement.nodes.empty());
  EXPECT_TRUE(stored.receipts.empty());
  EXPECT_TRUE(rig.Get({}));
  EXPECT_TRUE(Holds(rig.GetAll(stored.placement), {}));
}

TEST(RoundTrip, TheDigestDependsOnEveryByteAndOnNothingElse) {
  Rig wide({.nodes = 10});
  Rig narrow({.nodes = 3, .policy = {}});
  Bytes bytes = wide.RandomBytes(5 * kMiB + 1);
  const Digest digest = wide.Put(bytes).value().digest;
  EXPECT_EQ(narrow.Put(bytes).value().digest, digest);
  for (const std::size_t at : {std::size_t{0}, bytes.size() / 2, bytes.size() - 1}) {
    bytes[at] ^= std::byte{1};
    EXPECT_NE(wide.DigestOnly(PutOf(bytes)).value(), digest);
    bytes[at] ^= std::byte{1};
  }
  bytes.pop_back();
  EXPECT_NE(wide.DigestOnly(PutOf(bytes)).value(), digest);
}

TEST(RoundTrip, AThinSelectionIsGatheredOnTheNodes) {
  Rig rig;
  const Bytes bytes = rig.RandomBytes(4 * kMiB);
  const Placement placement = rig.MustPut(bytes);
  Bytes column(8 * kKiB);
  const std::uint64_t sent_before = rig.BytesSentByNodes();
  ASSERT_TRUE(rig.Get({kGeneration,
                       {placement},
                       {{0, {16, 8, {{1024, 4096}}}, column.data(), {.run_bytes = 8 * kKiB}}}}));
  EXPECT_LT(rig.BytesSentByNodes() - sent_before, 4 * column.size());
  EXPECT_EQ(column.back(), bytes[1023 * 4096 + 23]);
}

TEST(RoundTrip, GapsOfAQuarterStayOffTheNetwork) {
  Rig rig({.policy = {}});
  const Bytes bytes = rig.RandomBytes(4 * kMiB);
  const Placement placement = rig.MustPut(bytes);
  Bytes rows(3 * kMiB);
  const std::uint64_t sent_before = rig.BytesSentByNodes();
  ASSERT_TRUE(rig.Get({kGeneration,
                       {placement},
                       {{0, {0, 768, {{4096, 1024}}}, rows.data(), {.run_bytes = 3 * kMiB}}}}));
  EXPECT_LT(rig.BytesSentByNodes() - sent_before, rows.size() * 102 / 100);
  for (std::size_t at = 0; at < rows.size(); ++at) {
    ASSERT_EQ(rows[at], bytes[at / 768 * 1024 + at % 768]) << at;
  }
}

TEST(RoundTrip, ManyTinyPartsShareFewRequests) {
  Rig rig({.policy = {}});
  const Bytes bytes = rig.RandomBytes(2 * kMiB);
  GetJob job{kGeneration, {rig.MustPut(bytes)}, {}};
  Bytes found(100'000);
  Bytes expected;
  for (std::byte& target : found) {
    const auto offset = static_cast<std::int64_t>(rig.world().rng().Below(bytes.size()));
    job.parts.push_back({0, {offset, 1}, &target, {0, 1}});
    expected.push_back(bytes[offset]);
  }
  const std::uint64_t sent_before = rig.world().network().SentBytes(Rig::kClientHost);
  ASSERT_TRUE(rig.Get(job));
  EXPECT_TRUE(Holds(found, expected));
  EXPECT_LT(rig.world().network().SentBytes(Rig::kClientHost) - sent_before, found.size());
}

TEST(RoundTrip, HundredsOfTransfersRunAtOnce) {
  Rig rig({.nodes = 3, .arena_bytes = 16 * kMiB});
  std::vector<Bytes> contents(600);
  std::vector<Bytes> found(contents.size());
  std::vector<std::unique_ptr<Transfer>> transfers(contents.size());
  std::size_t finished = 0;
  for (std::size_t i = 0; i < contents.size(); ++i) {
    contents[i] = rig.RandomBytes(i % 10 == 0 ? 200'000 : 100);
    found[i].resize(contents[i].size());
    transfers[i] = rig.path().Put(PutOf(contents[i]), [&, i](const Result<StoredPut>& stored) {
      transfers[i] = rig.path().Get(GetOf(stored.value().placement, found[i]),
                                    [&](const Status& status) { finished += status ? 1 : 0; });
    });
  }
  ASSERT_TRUE(rig.world().RunUntil([&] { return finished == contents.size(); }));
  EXPECT_TRUE(found == contents);
}

TEST(RoundTrip, AGetLargerThanTheCachesIsRightWithAndWithoutANode) {
  Rig rig({.policy = {}, .arena_bytes = 8 * kMiB});
  const Bytes contents = rig.RandomBytes(17 * kMiB + 5);
  const Placement placement = rig.MustPut(contents);
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
  rig.Crash(placement.nodes.front());
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
}

TEST(RoundTrip, AGetThatDoesNotFitItsPutIsRefused) {
  Rig rig;
  Placement placement = rig.MustPut(rig.RandomBytes(1000));
  Bytes too_long(1001);
  EXPECT_TRUE(FailsWith(rig.Get(GetOf(placement, too_long)), Code::kSystem));
  EXPECT_TRUE(FailsWith(rig.Recover(placement, 2), Code::kInvalidArgument));
  placement.nodes.pop_back();
  EXPECT_TRUE(FailsWith(rig.GetAll(placement), Code::kSystem));
}

}  // namespace
}  // namespace sluice::transfer
