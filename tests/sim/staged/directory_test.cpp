// The nodes' directory of a step's index lists: its answers, its cost, and faults while it is made.
#include <gmock/gmock.h>

#include <list>
#include <ranges>

#include "core/records/metadata.h"
#include "sim/staged/user.h"
#include "support/random_pieces.h"

namespace sluice::sim {
namespace {

using test::TestPiece;
using test::TestStep;

constexpr std::uint64_t kMeshLevels = 2;

TestPiece MeshPiece(std::vector<std::int64_t> cells) {
  const auto count = static_cast<std::int64_t>(cells.size());
  return {.box = {{0, 0}, {kMeshLevels, cells.size()}},
          .indices = std::move(cells),
          .axis = 1,
          .strides = {count, 1},
          .memory = std::vector(kMeshLevels * count, test::kUntouched)};
}

// Deals runs of so many cells to ranks, at random and evenly.
std::vector<std::vector<std::int64_t>> DealCells(std::int64_t cells, std::size_t ranks,
                                                 std::int64_t run, std::uint64_t seed) {
  std::vector<std::int64_t> runs(cells / run);
  std::iota(runs.begin(), runs.end(), 0);
  std::ranges::shuffle(runs, std::mt19937_64(seed));
  std::vector<std::vector<std::int64_t>> dealt(ranks);
  for (std::size_t at = 0; at < runs.size(); ++at) {
    for (std::int64_t cell = 0; cell < run; ++cell)
      dealt[at % ranks].push_back(runs[at] * run + cell);
  }
  return dealt;
}

TestStep MeshStep(std::uint64_t cells, const std::vector<std::vector<std::int64_t>>& dealt) {
  TestStep step{.shape = {kMeshLevels, cells}};
  step.declaration = {.arrays = {{"a0", DType::kUint32, step.shape}},
                      .participants = static_cast<Rank>(dealt.size()),
                      .consumers = {{"all"}},
                      .fill_timeout = 10min};
  for (const std::vector<std::int64_t>& own : dealt) {
    TestPiece& piece = step.puts.emplace_back().emplace_back(MeshPiece(own));
    piece.memory = piece.Expected(step.shape);
  }
  return step;
}

class DirectoryTest : public testing::Test {
 protected:
  explicit DirectoryTest(const Plan& plan = RoomyPlan(6)) : users_(1, plan) {}

  static Plan RoomyPlan(std::uint32_t nodes) {
    Plan plan = PlanFor(nodes, 0);
    plan.arena_bytes = 16 * kMiB;
    plan.policy.max_fragment_bytes = 64 * kKiB;
    return plan;
  }

  Call<void> StartPut(User& user, TestStep& step, Rank rank) {
    const client::PutCall put{0, client::Schema::Of(step.declaration).value(),
                              test::AsPieces<Source>(step.puts[rank])};
    return user.Start(User::kPatience, &client::Session::Put, user.OpenWithoutLease(stream_, rank),
                      put);
  }
  // In a new stream. It stops at the first that is refused.
  Status PutFirst(TestStep& step, std::size_t ranks) {
    stream_ = fmt::format("s{}", ++streams_);
    Status put;
    for (Rank rank = 0; put && rank < ranks; ++rank)
      put = model_.Wait(StartPut(model_, step, rank));
    return put;
  }
  Status PutAll(TestStep& step) { return PutFirst(step, step.puts.size()); }

  Result<User::StepPtr> Open(User& user, Timeout timeout = User::kPatience) {
    const client::ReaderState reader{stream_, {"all", 0}};
    return user.Wait(user.StartOpen(std::make_shared<client::ReaderState>(reader), 0, timeout));
  }
  Call<void> StartGet(User& user, std::vector<TestPiece>& pieces) {
    return user.Start(User::kPatience, &client::Session::Get, test::Must(Open(user)),
                      test::AsPieces<Target>(pieces));
  }
  void ExpectToRead(User& user, const TestStep& step, std::vector<std::int64_t> cells) {
    std::vector pieces{MeshPiece(std::move(cells))};
    EXPECT_TRUE(test::Ok(user.Wait(StartGet(user, pieces))));
    EXPECT_TRUE(pieces[0].memory == pieces[0].Expected(step.shape));
  }
  void Discard() { model_.Administer(stream_, wire::Abort{0}); }

  std::uint64_t SentByNodes() {
    std::uint64_t bytes = 0;
    for (const Machine& machine : users_.cluster.machines()) {
      bytes += machine.node->Usage().sent_bytes;
    }
    return bytes;
  }

  Users users_;
  User model_ = users_.Connect("model");
  User reader_ = users_.Connect("reader");
  std::string stream_;
  int streams_ = 0;
};

TEST_F(DirectoryTest, AnyGetOfAnyPutsHasTheRightValuesOrNamesAHole) {
  reader_.session().AlwaysAskDirectory();
  model_.session().AlwaysAskDirectory();
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    test::RandomPieces random(seed);
    TestStep step = random.MakeStep(40);
    ASSERT_TRUE(test::Ok(PutAll(step)));
    for (int gets = 0; gets < 6; ++gets) {
      std::vector<TestPiece> get = random.MakeGet(step);
      const auto meets_hole = [&](const TestPiece& piece) {
        return step.declaration.arrays[piece.array].fill.empty() &&
               std::ranges::any_of(piece.Elements(step.shape), [&](const auto& element) {
                 return step.counts[piece.array][element.position] == 0;
               });
      };
      const Status got = reader_.Wait(StartGet(reader_, get));
      if (std::ranges::any_of(get, meets_hole)) {
        ASSERT_TRUE(test::FailsWith(got, Code::kHole));
        continue;
      }
      ASSERT_TRUE(test::Ok(got));
      for (const TestPiece& piece : get) {
        ASSERT_EQ(piece.memory, piece.Expected(step.shape, 0, &step.counts[piece.array]));
      }
    }
    Discard();
  }
  EXPECT_EQ(reader_.session().tables_read(), 0);
}

TEST_F(DirectoryTest, AnyOverlapIsFound) {
  model_.session().AlwaysAskDirectory();
  int found_by_bands = 0;
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(seed);
    test::RandomPieces random(seed);
    TestStep step = random.MakeStep(40);
    const TestPiece extra = random.MakePiece(step.shape, /*repeats=*/false);
    step.puts.emplace_back();
    random.Add(step, step.declaration.participants++, extra, /*overlapping=*/true);
    std::swap(step.puts.back(), step.puts[random.Below(step.puts.size())]);
    const bool overlaps = std::ranges::max(std::views::join(step.counts)) > 1;
    const std::uint64_t read = model_.session().tables_read();
    const Status put = PutAll(step);
    ASSERT_TRUE(overlaps ? test::FailsWith(put, Code::kOverlap) : test::Ok(put));
    found_by_bands += overlaps && read == model_.session().tables_read() ? 1 : 0;
    Discard();
  }
  EXPECT_GT(found_by_bands, 150);
}

TEST_F(DirectoryTest, ManyReadersCostNoMoreThanFewOnMeshesThatAreNumberedWellOrBadly) {
  constexpr std::int64_t kCells = 128 * kKiB;
  constexpr std::uint64_t kDataBytes = kCells * kMeshLevels * sizeof(std::uint32_t);
  for (const std::int64_t run : {512, 16, 1}) {
    TestStep step = MeshStep(kCells, DealCells(kCells, 256, run, 1));
    std::uint64_t sent = SentByNodes();
    const auto bytes_a_cell = [&](std::uint64_t data) {
      const std::uint64_t before = std::exchange(sent, SentByNodes());
      return static_cast<double>(sent - before - data) / kCells;
    };
    ASSERT_TRUE(test::Ok(PutAll(step)));
    const double to_make = bytes_a_cell(0);
    fmt::print("runs of {}: {:.2f} bytes a cell to check", run, to_make);
    EXPECT_LT(to_make, run == 1 ? 10 : 2.5);
    for (const std::int64_t readers : {4, 64}) {
      for (const auto& cells : DealCells(kCells, readers, kCells / readers, 2)) {
        User reader = users_.Connect(fmt::format("reader{}", ++streams_));
        ExpectToRead(reader, step, cells);
        EXPECT_EQ(reader.session().tables_read(), 0);
      }
      // To read the tables would take each reader at least a byte for each cell of the mesh.
      const double to_read = bytes_a_cell(kDataBytes);
      fmt::print(", {:.2f} for {} readers", to_read, readers);
      EXPECT_LT(to_read, run == 1 ? 11 : 2);
    }
    fmt::print("\n");
    Discard();
  }
  EXPECT_EQ(model_.session().tables_read(), 0);
}

TEST_F(DirectoryTest, AReaderOfScatteredCellsAsksOnlyOnce) {
  constexpr std::int64_t kCells = 256 * kKiB;
  TestStep step = MeshStep(kCells, DealCells(kCells, 64, 1, 1));
  const std::vector<std::int64_t> own = DealCells(kCells, 4, 1, 2).front();
  ASSERT_TRUE(test::Ok(PutAll(step)));
  ExpectToRead(reader_, step, own);
  ASSERT_TRUE(test::Ok(PutAll(step)));
  const std::uint64_t sent = SentByNodes();
  ExpectToRead(reader_, step, own);
  EXPECT_LT(SentByNodes() - sent, own.size() * (kMeshLevels * sizeof(std::uint32_t) + 1));
  EXPECT_EQ(reader_.session().tables_read(), 0);
}

TEST_F(DirectoryTest, IsMadeAgainForAReaderThatComesAfterEveryNodeHasRestarted) {
  TestStep step = MeshStep(4096, DealCells(4096, 128, 2, 1));
  ASSERT_TRUE(test::Ok(PutAll(step)));
  for (Machine& machine : users_.cluster.machines()) users_.cluster.Kill(machine);
  for (Machine& machine : users_.cluster.machines()) users_.cluster.Start(machine);
  users_.Pass(5s);
  users_.cluster.Kill(users_.cluster.machines()[4]);
  ExpectToRead(reader_, step, {7, 4000, 2000});
  EXPECT_EQ(reader_.session().tables_read(), 0);
}

TEST_F(DirectoryTest, ASlowGetBesideADeadNodeLocatesOnlyThePutsThatItReads) {
  constexpr std::int64_t kRanks = 512;
  constexpr std::int64_t kRun = 64;
  TestStep step = MeshStep(kRanks * kRun, DealCells(kRanks * kRun, kRanks, kRun, 1));
  ASSERT_TRUE(test::Ok(PutAll(step)));
  users_.cluster.Kill(users_.cluster.machines()[4]);
  users_.Pass(30s);
  std::vector<std::int64_t> cells(32 * kRun);
  std::iota(cells.begin(), cells.end(), 0);
  ExpectToRead(reader_, step, cells);

  auto alive = users_.cluster.machines() | std::views::filter(&Machine::process);
  const auto sent_in = [&](Duration duration) {
    Network& network = users_.world.network();
    std::uint64_t bytes = 0;
    for (const Machine& machine : alive) bytes -= network.SentBytes(machine.address);
    users_.Pass(duration);
    for (const Machine& machine : alive) bytes += network.SentBytes(machine.address);
    return bytes;
  };
  for (const Machine& machine : alive) machine.loops[1]->Pause();  // It serves the data.
  users_.Pass(1s);
  const std::uint64_t idle = sent_in(2s);
  std::vector pieces{MeshPiece(cells)};
  const Call<void> get = StartGet(reader_, pieces);
  const std::uint64_t getting = sent_in(2s);
  ASSERT_FALSE(get.done());
  EXPECT_LT(getting, idle + 48 * kRanks);
  for (const Machine& machine : alive) machine.loops[1]->Resume();
  EXPECT_TRUE(test::Ok(reader_.Wait(get)));
  EXPECT_TRUE(pieces[0].memory == pieces[0].Expected(step.shape));
}

TEST_F(DirectoryTest, ListsThatTheNodesHaveNoRoomForAreReadByTheClients) {
  constexpr std::int64_t kCells = kMiB;
  std::vector<std::vector<std::int64_t>> dealt = DealCells(kCells, 32, 1, 1);
  TestStep step = MeshStep(kCells, dealt);
  ASSERT_TRUE(test::Ok(PutAll(step)));
  ExpectToRead(reader_, step, {7, 400'000});
  EXPECT_EQ(reader_.session().tables_read(), 32);
  Discard();
  dealt[3].back() = dealt[9].front();
  step = MeshStep(kCells, dealt);
  EXPECT_TRUE(test::FailsWith(PutAll(step), Code::kOverlap, "rank 9 overlaps rank 3"));
}

class DirectoryOnLoan : public DirectoryTest {
 protected:
  DirectoryOnLoan() : DirectoryTest(LendingPlan()) {}

  static Plan LendingPlan() {
    Plan plan = RoomyPlan(7);
    plan.ledger_bytes = 2 * kMiB;
    return plan;
  }
};

TEST_F(DirectoryOnLoan, ServesAStepThatTheLedgerBorrowsFor) {
  constexpr std::int64_t kRanks = 3200;
  TestStep step = MeshStep(8 * kRanks, DealCells(8 * kRanks, kRanks, 8, 1));
  ASSERT_TRUE(test::Ok(PutAll(step)));
  const core::State& state = users_.cluster.machines().front().node->ledger().state();
  ASSERT_GT(state.metadata_bytes, core::OwnBudget(state));
  ExpectToRead(reader_, step, {7, 20'000});
  EXPECT_EQ(model_.session().tables_read() + reader_.session().tables_read(), 0);
}

enum class Blow : std::uint8_t { kNodeDies, kNodePauses, kItsThreadHangs, kCheckerDies };

class DirectoryBlow : public DirectoryTest, public testing::WithParamInterface<Blow> {};

INSTANTIATE_TEST_SUITE_P(Kinds, DirectoryBlow,
                         testing::Values(Blow::kNodeDies, Blow::kNodePauses, Blow::kItsThreadHangs,
                                         Blow::kCheckerDies));

// The blow comes after ever more of the check's replies.
TEST_P(DirectoryBlow, HidesNoOverlapAndSendsNoClientToTheTables) {
  constexpr Rank kRanks = 96;
  constexpr std::int64_t kCells = 32 * std::int64_t{kRanks};
  for (std::uint64_t round = 0; round < 16; ++round) {
    SCOPED_TRACE(round);
    const bool overlaps = round % 2 == 0;
    std::vector<std::vector<std::int64_t>> dealt = DealCells(kCells, kRanks, 2, round);
    if (overlaps) dealt[3].back() = dealt[9].front();
    TestStep step = MeshStep(kCells, dealt);
    ASSERT_TRUE(test::Ok(PutFirst(step, kRanks - 1)));

    std::optional<User> last(std::in_place, users_.world, users_.cluster, "last" + stream_);
    Call<void> put = StartPut(*last, step, kRanks - 1);
    const std::uint64_t due = SentByNodes() + round * kKiB;
    ASSERT_TRUE(users_.world.RunUntil([&] { return SentByNodes() > due; }, 1s));
    ASSERT_FALSE(put.done());
    Machine& victim = users_.cluster.machines()[round % users_.plan.nodes];
    if (GetParam() == Blow::kNodeDies) users_.cluster.Kill(victim);
    if (GetParam() == Blow::kNodePauses) victim.process->Pause();
    if (GetParam() == Blow::kItsThreadHangs) victim.loops[2]->Pause();
    if (GetParam() == Blow::kCheckerDies) {
      put = {};
      last.emplace(users_.world, users_.cluster, "again" + stream_);
      put = StartPut(*last, step, kRanks - 1);
    }

    if (overlaps) {
      EXPECT_TRUE(test::FailsWith(last->Wait(put), Code::kOverlap, "rank 9 overlaps rank 3"));
      EXPECT_FALSE(Open(reader_, 1s));
    } else {
      ASSERT_TRUE(test::Ok(last->Wait(put)));
      ExpectToRead(reader_, step, DealCells(kCells, 8, 1, 1).front());
    }
    EXPECT_EQ(last->session().tables_read() + reader_.session().tables_read(), 0);

    if (GetParam() == Blow::kNodeDies) users_.cluster.Start(victim);
    if (GetParam() == Blow::kNodePauses) victim.process->Resume();
    if (GetParam() == Blow::kItsThreadHangs) victim.loops[2]->Resume();
    Discard();
    users_.Pass(10s);
  }
}

}  // namespace
}  // namespace sluice::sim
