// A host's small puts, which its ranks carry for each other, and may stop or die with.
#include <gtest/gtest.h>

#include <set>

#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

constexpr Rank kRanks = 48;
constexpr std::uint64_t kCells = 32 * kKiB + 100;

// Each rank is a process, and puts a little over 128 KiB a step. Their host's link needs about
// 120 ms for that.
class Model : public Users {
 public:
  explicit Model(std::uint64_t seed) : Users(seed, PlanWithRealFragments()) {
    world.network().SetLink("model", {.bytes_per_s = 64 * kMiB});
    for (Rank rank = 0; rank < kRanks; ++rank) Launch(rank);
  }

  struct Member {
    std::unique_ptr<User> user;
    User::WriterPtr writer;
    std::vector<std::uint32_t> values;
    Call<void> put;
  };

  void Launch(Rank rank) {
    ranks[rank].user = std::make_unique<User>(world, cluster, "model");
    ranks[rank].writer = ranks[rank].user->OpenWriter("s", rank);
  }
  void Kill(Rank rank) {
    ranks[rank].user->process().Kill();
    ranks[rank].put = {};
    ranks[rank].writer.reset();
    ranks[rank].user.reset();
  }
  void Start(Rank rank, Step step, std::uint32_t salt = 0) {
    Member& member = ranks[rank];
    member.put = {};
    member.values.resize(kCells);
    for (std::uint64_t cell = 0; cell < kCells; ++cell)
      member.values[cell] = ValueOf(step, rank * kCells + cell) + salt;
    client::PutCall call{step, schema_, {}, true};
    call.pieces = {{"a", {{rank * kCells}, {kCells}}, DType::kUint32, member.values.data()}};
    member.put = member.user->Start(User::kPatience, &client::Session::Put, member.writer, call);
  }
  void StartAll(Step step) {
    for (Rank rank = 0; rank < kRanks; ++rank) Start(rank, step);
  }
  Status Wait(Rank rank) { return reader_.Wait(ranks[rank].put); }
  // Gives how long that took.
  Duration PutAll(Step step) {
    const Instant began = world.Now();
    StartAll(step);
    for (Rank rank = 0; rank < kRanks; ++rank) test::Must(Wait(rank));
    return world.Now() - began;
  }

  void ReadAndRelease(Step step) {
    const User::StepPtr open = test::Must(reader_.Wait(reader_.StartOpen(reading_, step)));
    std::vector<std::uint32_t> values(kRanks * kCells);
    const std::vector<Target> all{{"a", {{0}, {values.size()}}, DType::kUint32, values.data()}};
    test::Must(reader_.Wait(reader_.Start(User::kPatience, &client::Session::Get, open, all)));
    std::uint64_t right = 0;
    while (right < values.size() && values[right] == ValueOf(step, right)) ++right;
    EXPECT_EQ(right, values.size()) << "in step " << step;
    reader_.Release(open);
  }
  std::uint64_t Stores() {
    std::uint64_t messages = 0;
    for (const Machine& node : cluster.machines())
      messages += world.network().Messages("model", node.address, kDataPort);
    return messages;
  }
  std::uint64_t Rides() {
    std::uint64_t rides = 0;
    for (Member& member : ranks) rides += member.user->session().combined_puts().rides;
    return rides;
  }
  // Runs for so long, and then until some rank carries. Gives that rank.
  std::optional<Rank> FindCarrier(Duration after) {
    Pass(after);
    std::optional<Rank> found;
    std::ignore = world.RunUntil(
        [&] {
          for (Rank rank = 0; rank < kRanks && !found; ++rank) {
            if (ranks[rank].user->session().combined_puts().carrying > 0) found = rank;
          }
          return found.has_value();
        },
        100ms);
    return found;
  }

  std::array<Member, kRanks> ranks;

 private:
  static Plan PlanWithRealFragments() {
    Plan plan = PlanFor(10, 0);
    plan.policy = {};
    plan.arena_bytes = 16 * kMiB;
    plan.ledger_bytes = kGiB;
    return plan;
  }
  static std::uint32_t ValueOf(Step step, std::uint64_t cell) {
    const std::uint64_t mixed = (cell + 1 + (step << 32)) * 0x9e3779b97f4a7c15;
    return (mixed ^ mixed >> 29) * 0xbf58476d1ce4e5b9 >> 32;
  }

  std::shared_ptr<const client::Schema> schema_ =
      client::Schema::Of({.arrays = {{"a", DType::kUint32, {kRanks * kCells}}},
                          .participants = kRanks,
                          .consumers = {{"g", 1}},
                          .fill_timeout = 10min})
          .value();
  User reader_ = Connect("analysis");
  User::ReaderPtr reading_ = User::OpenReader("s");
};

TEST(CombinedPuts, TakeFewerStoresThanPutsThatArriveApart) {
  Model model(1);
  model.PutAll(0);
  model.ReadAndRelease(0);
  const std::uint64_t before = model.Stores();
  for (Rank rank = 0; rank < kRanks; ++rank) {
    model.Start(rank, 1);
    test::Must(model.Wait(rank));
  }
  const std::uint64_t apart = model.Stores() - before;
  model.ReadAndRelease(1);
  model.PutAll(2);
  EXPECT_LT(model.Stores() - before - apart, apart * 2 / 3);
  model.ReadAndRelease(2);
}

// Each link between a rank and a node costs more packets than a fragment does.
TEST(CombinedPuts, AreCarriedByFewOfTheRanks) {
  Model model(1);
  std::set<Rank> carriers;
  for (Step step = 0; step < 12; ++step) {
    model.StartAll(step);
    ASSERT_TRUE(model.world.RunUntil(
        [&] {
          for (Rank rank = 0; rank < kRanks; ++rank) {
            if (model.ranks[rank].user->session().combined_puts().carrying > 0)
              carriers.insert(rank);
          }
          return std::ranges::all_of(model.ranks, [](const auto& one) { return one.put.done(); });
        },
        10s));
    model.ReadAndRelease(step);
  }
  EXPECT_GT(model.Rides(), 12 * kRanks / 2);
  EXPECT_LT(carriers.size(), kRanks / 2);
}

// Parity that was made of a neighbour's spoilt bytes would not protect the others' either.
TEST(CombinedPuts, StoreNothingThatHasChangedInTheHold) {
  Model model(1);
  for (Step step = 0; step < 2; ++step) {
    model.PutAll(step);
    model.ReadAndRelease(step);
  }
  const std::uint64_t before = model.Rides();
  model.StartAll(2);
  std::size_t spoilt = 0;
  // After each event, so that no rider's bytes reach their carrier whole.
  const auto spoil = [&] {
    for (const ByteSpan hold : model.world.neighbourhoods().MemoriesNamed("-hold")) {
      for (std::size_t at = 2 * kBlockBytes; at < 8 * kMiB; at += 16 * kKiB, ++spoilt)
        hold[at] = std::byte{7};
    }
    return std::ranges::all_of(model.ranks, [](const auto& one) { return one.put.done(); });
  };
  ASSERT_TRUE(model.world.RunUntil(spoil, 10s));
  for (Rank rank = 0; rank < kRanks; ++rank) test::Must(model.Wait(rank));
  EXPECT_GT(spoilt, 0U);
  EXPECT_EQ(model.Rides(), before);
  model.ReadAndRelease(2);

  // One bad step keeps nobody out of the next.
  model.PutAll(3);
  EXPECT_GT(model.Rides() - before, kRanks / 2);
  model.ReadAndRelease(3);
}

TEST(CombinedPuts, ACarrierThatStopsOrDiesDelaysTheOthersOnceAndSpoilsNothing) {
  int struck = 0;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Model model(seed);
    Rng& rng = model.world.rng();
    Duration calm{};
    for (Step step = 0; step < 2; ++step) {
      calm = model.PutAll(step);
      model.ReadAndRelease(step);
    }
    for (Step step = 2; step < 8; ++step) {
      SCOPED_TRACE(fmt::format("seed {}, step {}", seed, step));
      const Instant began = model.world.Now();
      model.StartAll(step);
      const std::optional<Rank> found = model.FindCarrier(rng.Between(0ms, calm * 3 / 4));
      struck += found.has_value();
      const Rank victim = found.value_or(0);
      model.Pass(rng.Between(0ms, 15ms));
      const bool dies = rng.Percent(40);
      dies ? model.Kill(victim) : model.ranks[victim].user->Pause();
      for (Rank rank = 0; rank < kRanks; ++rank) {
        if (rank != victim) test::Must(model.Wait(rank));
      }
      EXPECT_LT(model.world.Now() - began, calm + 250ms);
      if (dies) {
        model.Launch(victim);
        model.Start(victim, step);
      } else {
        model.Pass(rng.Between(0ms, 300ms));
        model.ranks[victim].user->Resume();
      }
      test::Must(model.Wait(victim));
      model.ReadAndRelease(step);
    }
  }
  EXPECT_GE(struck, 18);
}

// Carriers resume while their riders are going alone, and riders give up in mid-journey.
TEST(CombinedPuts, OutlastPausesCancellationsLostNodesAndSpoiltMemory) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Model model(seed);
    Rng& rng = model.world.rng();
    for (Step step = 0; step < 6; ++step) {
      SCOPED_TRACE(fmt::format("seed {}, step {}", seed, step));
      model.StartAll(step);
      for (int blow = 0; blow < 6; ++blow) {
        const auto any = static_cast<Rank>(rng.Below(kRanks));
        model.Pass(rng.Between(0ms, 10ms));
        model.Start(any, step);
        if (step == 3 && blow == 2) model.cluster.Kill(model.cluster.machines()[rng.Below(10)]);
        for (const ByteSpan memory : model.world.neighbourhoods().MemoriesNamed("-puts")) {
          for (int count = 0; count < 20; ++count)
            memory[rng.Below(rng.Percent(50) ? 8 * kKiB : memory.size())] ^= std::byte{1};
        }
        for (const ByteSpan memory : model.world.neighbourhoods().MemoriesNamed("-hold"))
          memory[rng.Below(rng.Percent(10) ? 8 : 8 * kMiB)] ^= std::byte{1};
        if (!rng.Percent(40)) continue;
        User& carrier = *model.ranks[model.FindCarrier({}).value_or(any)].user;
        carrier.Pause();
        model.Pass(rng.Between(50ms, 130ms));
        carrier.Resume();
      }
      for (Rank rank = 0; rank < kRanks; ++rank) test::Must(model.Wait(rank));
      model.ReadAndRelease(step);
    }
  }
}

TEST(CombinedPuts, EachIsJudgedAsIfItCameAlone) {
  Model model(1);
  model.PutAll(0);
  model.ReadAndRelease(0);
  constexpr Rank kChanged = 35;
  constexpr Rank kRepeated = 40;
  for (const Rank rank : {kChanged, kRepeated}) {
    model.Start(rank, 1);
    test::Must(model.Wait(rank));
  }
  for (Rank rank = 0; rank < kRanks; ++rank) model.Start(rank, 1, rank == kChanged ? 1 : 0);
  for (Rank rank = 0; rank < kRanks; ++rank)
    EXPECT_EQ(model.Wait(rank).has_value(), rank != kChanged) << rank;
  model.ReadAndRelease(1);

  // A rank that is taken over after its grant has come.
  for (Rank rank = 0; rank < kRanks; ++rank) model.Start(rank, 2, rank == kChanged ? 1 : 0);
  model.Pass(2ms);
  User successor = model.Connect("other");
  const User::WriterPtr taken = successor.OpenWriter("s", kChanged);
  for (Rank rank = 0; rank < kRanks; ++rank) {
    if (rank != kChanged) test::Must(model.Wait(rank));
  }
  EXPECT_TRUE(test::FailsWith(model.Wait(kChanged), Code::kFenced));
  model.Kill(kChanged);
  model.Launch(kChanged);
  model.Start(kChanged, 2);
  test::Must(model.Wait(kChanged));
  model.ReadAndRelease(2);
}

}  // namespace
}  // namespace sluice::sim
