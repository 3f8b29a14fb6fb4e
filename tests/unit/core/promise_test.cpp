// An admitted step keeps all that it needs, in memory and in the ledger, however it is cut.
#include "core/windows/promise.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <ctime>

#include "core/admission/waits.h"
#include "core/budget/loan.h"
#include "core/cluster/domains.h"
#include "core/cluster/room.h"
#include "core/records/metadata.h"
#include "core/steps/moves.h"
#include "protocol/listing.h"
#include "scenarios/rig.h"
#include "sim/fakes/rng.h"

namespace sluice::test {
namespace {

core::Consumer AnalystOf() { return {"analysis", 0}; }

Declaration Patient(std::uint64_t bytes, Rank ranks) {
  Declaration declaration = StepOf(bytes, ranks);
  declaration.fill_timeout = 1h;
  return declaration;
}

// One rank, which puts its part of each step in pieces, and waits as a gateway would have it.
struct Producer {
  std::string stream;
  Declaration declaration;
  Rank rank = 0;
  std::uint64_t piece_bytes = 0;
  Step step = 0;
  std::uint64_t done = 0;

  core::SetWriter Open(Rig& rig, SessionId process) const {
    const LogIndex now = rig.state().index;
    core::SetWriter writer{rank, Token{now}, process, {}, "host", now};
    EXPECT_FALSE(rig.Apply(stream, writer).error);
    return writer;
  }
  bool TryPut(Rig& rig) {
    if (rig.Find(stream, step) == nullptr) rig.Apply(stream, DeclareOf(step, declaration));
    const core::StagedStep* staged = rig.Find(stream, step);
    if (staged == nullptr || !staged->has_room()) return false;
    const std::uint64_t share = declaration.arrays[0].shape[0] / declaration.participants;
    const std::uint64_t end = std::min(done + piece_bytes, share);
    const Slice slice{step, rank, rank * share + done, rank * share + end, end == share};
    if (rig.Apply(stream, rig.Store(stream, slice)).error) return false;
    done = end % share;
    if (slice.seal) ++step;
    return true;
  }
  void PutUntil(Rig& rig, Step end) {
    while (step < end && TryPut(rig)) {
    }
  }
};

std::vector<Producer> Ranks(const std::string& stream, const Declaration& declaration,
                            std::uint64_t piece_bytes) {
  std::vector<Producer> ranks;
  for (Rank rank = 0; rank < declaration.participants; ++rank) {
    ranks.push_back({stream, declaration, rank, piece_bytes});
  }
  return ranks;
}

// In turns, until all have got as far as `end` or must wait.
void RunUntil(Rig& rig, std::span<Producer> ranks, Step end) {
  for (bool moved = true; moved;) {
    moved = false;
    for (Producer& rank : ranks) moved = (rank.step < end && rank.TryPut(rig)) || moved;
  }
}

bool Fits(const Rig& rig) {
  return std::ranges::all_of(rig.state().nodes, [](const core::Node& node) {
    return node.resident_bytes <= node.info.memory_bytes;
  });
}

constexpr std::uint64_t kSmall = 100 * kKiB;  // It is mirrored, unless memory is short.
constexpr std::uint64_t kTiny = 4 * kKiB;     // It always is.

TEST(Promise, ALateRankFinishesAStepOfSmallPuts) {
  Rig rig({.nodes = 10});
  std::vector<Producer> ranks = Ranks("sst", Patient(48 * kMiB, 4), kSmall);
  RunUntil(rig, std::span(ranks).subspan(1), 10);
  ranks[0].PutUntil(rig, 1);
  EXPECT_TRUE(rig.Find("sst", 0)->complete());
  EXPECT_TRUE(Fits(rig));
}

TEST(Promise, AlsoIfItAloneMakesSmallPuts) {
  Rig rig({.nodes = 24, .memory_bytes = 8 * kMiB});
  std::vector<Producer> ranks = Ranks("sst", Patient(60 * kMiB, 2), kGiB);
  ranks[0].piece_bytes = kSmall;
  Producer{"other", Patient(30 * kMiB, 1), 0, kGiB}.PutUntil(rig, 1);
  rig.Apply("other", core::CloseStream{});
  ranks[1].PutUntil(rig, 10);
  EXPECT_EQ(ranks[1].step, 2);
  ranks[0].PutUntil(rig, 1);
  EXPECT_TRUE(rig.Find("sst", 0)->complete());
  EXPECT_TRUE(Fits(rig));
}

TEST(Promise, AlsoIfItsPartsOfLaterStepsAreTooSmallToMakeUpForThat) {
  for (const Rank opened : {0, 1, 2}) {
    SCOPED_TRACE(opened);
    Rig rig({.nodes = 24, .memory_bytes = 8 * kMiB});
    std::vector<Producer> ranks = Ranks("sst", Patient(116 * kMiB, 2), kGiB);
    ranks[0].piece_bytes = kSmall;
    for (Rank rank = 2 - opened; rank < 2; ++rank) ranks[rank].Open(rig, SessionId{1 + rank});
    ranks[1].PutUntil(rig, 1);
    ranks[1].declaration = Patient(24 * kMiB, 2);
    ranks[1].PutUntil(rig, 10);
    ranks[0].PutUntil(rig, 1);
    EXPECT_TRUE(rig.Find("sst", 0)->complete());
    EXPECT_TRUE(Fits(rig));
  }
}

TEST(Promise, AlsoBehindRanksThatRunSideBySide) {
  Rig rig({.nodes = 24, .memory_bytes = 8 * kMiB});
  std::vector<Producer> ranks = Ranks("sst", Patient(132 * kMiB, 4), kGiB);
  ranks[0].piece_bytes = kSmall;
  for (Producer& rank : ranks) rank.Open(rig, SessionId{1 + rank.rank});
  const std::span early = std::span(ranks).subspan(1);
  RunUntil(rig, early, 1);
  for (Producer& rank : early) rank.declaration = Patient(20 * kMiB, 4);
  RunUntil(rig, early, 10);
  ranks[0].PutUntil(rig, 1);
  EXPECT_TRUE(rig.Find("sst", 0)->complete());
  EXPECT_TRUE(Fits(rig));
}

// The others seal a step of over half of memory, and run ahead through smaller ones.
Status LateRankMakesSmallPuts(Rank participants, std::uint64_t bytes, std::uint32_t puts_per_rank,
                              std::uint64_t piece = kTiny) {
  Rig rig({.nodes = 24, .memory_bytes = 8 * kMiB});
  Declaration first = Patient(bytes, participants);
  first.puts_per_rank = puts_per_rank;
  if (auto refusal = rig.Apply("sst", DeclareOf(0, first)).error) return Fail(*refusal);
  std::vector<Producer> ranks = Ranks("sst", first, kGiB);
  const std::span early = std::span(ranks).subspan(1);
  RunUntil(rig, early, 1);
  for (Producer& rank : early) rank.declaration = Patient(20 * kMiB, participants);
  RunUntil(rig, early, 10);

  ranks[0].piece_bytes = piece;
  Status fits;
  while (fits && ranks[0].step == 0) {
    fits = core::CheckStillFits(rig.state(), *rig.Find("sst", 0), piece);
    if (fits && !ranks[0].TryPut(rig)) return Fail(Code::kBackpressure, "it waits");
  }
  EXPECT_TRUE(Fits(rig));
  return fits;
}

// It finishes, or is told what to declare. Once that is declared, no acknowledged step is stuck.
TEST(Promise, ElseItMustDeclareThem) {
  int told = 0;
  int finished = 0;
  for (const Rank participants : {2, 4}) {
    for (std::uint64_t bytes = 60 * kMiB; bytes <= 132 * kMiB; bytes += 8 * kMiB) {
      SCOPED_TRACE(testing::Message() << participants << " ranks, " << bytes / kMiB << " MiB");
      EXPECT_TRUE(LateRankMakesSmallPuts(participants, bytes, 0, kSmall));
      if (const Status undeclared = LateRankMakesSmallPuts(participants, bytes, 0); !undeclared) {
        EXPECT_THAT(undeclared.error().message, testing::HasSubstr("Declare puts_per_rank"));
        EXPECT_EQ(undeclared.error().code, Code::kBackpressure);
        ++told;
      }
      const auto puts = static_cast<std::uint32_t>(DivideUp(bytes / participants, kTiny));
      if (const Status declared = LateRankMakesSmallPuts(participants, bytes, puts); !declared) {
        EXPECT_THAT(declared.error().message, testing::HasSubstr("can never fit: its"));
      } else {
        ++finished;
      }
    }
  }
  EXPECT_GT(told, 0);
  EXPECT_GT(finished, 0);
}

TEST(Promise, StepsThatFitCanBePutRankByRank) {
  for (const Step steps : {2, 3}) {
    for (const Rank participants : {2, 8}) {
      Rig rig({.nodes = 10});
      const std::uint64_t bytes = core::TotalRoom(rig.state()) / steps / 1000 * 800;
      for (Producer& rank : Ranks("sst", Patient(bytes, participants), kGiB)) {
        rank.PutUntil(rig, steps);
        ASSERT_EQ(rank.step, steps) << "rank " << rank.rank << " of " << participants;
      }
    }
  }
}

// The program opens each writer when it comes to that rank, or all of them at its start.
TEST(Promise, SoCanASmallStepBehindALargeOne) {
  for (const bool opens_all : {false, true}) {
    Rig rig({.nodes = 10});
    std::vector<Producer> ranks = Ranks("sst", Patient(88 * kMiB, 8), kGiB);
    for (const Producer& rank : ranks) {
      if (opens_all) rank.Open(rig, SessionId{1});
    }
    for (Producer& rank : ranks) {
      core::SetWriter writer = rank.Open(rig, SessionId{opens_all ? 1 : 1 + rank.rank});
      rank.PutUntil(rig, 1);
      rank.declaration = Patient(8 * kMiB, 8);
      rank.PutUntil(rig, 2);
      ASSERT_EQ(rank.step, 2) << "rank " << rank.rank;
      writer.state = core::Attachment::kDetached;
      if (!opens_all) rig.Apply("sst", writer);
    }
  }
}

// Each rank is a process of its own, and all have opened their writers.
TEST(Promise, AlsoByProcessesThatTakeTurns) {
  for (const std::uint64_t small : {8 * kMiB, 28 * kMiB}) {
    for (std::uint64_t large = 64 * kMiB; large <= 92 * kMiB; large += kMiB) {
      Rig rig({.nodes = 10});
      std::vector<Producer> ranks = Ranks("sst", Patient(large, 8), kGiB);
      for (const Producer& rank : ranks) rank.Open(rig, SessionId{1 + rank.rank});
      for (Producer& rank : ranks) {
        rank.PutUntil(rig, 1);
        rank.declaration = Patient(small, 8);
        rank.PutUntil(rig, 2);
        ASSERT_EQ(rank.step, 2) << "rank " << rank.rank << " behind " << large / kMiB << " MiB";
      }
    }
  }
}

TEST(Promise, TheFirstSealShowsWhatTheOtherRanksWillTake) {
  Rig rig({.nodes = 10});
  Ranks("sst", Patient(48 * kMiB, 8), kSmall)[0].PutUntil(rig, 1);
  const core::StagedStep& step = *rig.Find("sst", 0);
  EXPECT_GE(step.room.promised_bytes, step.contents.stored_bytes * 7 / 100 * 99);
  EXPECT_GE(step.metadata.promised, step.metadata.added * 7 / 100 * 99);
}

TEST(Promise, ABacklogLeavesWhatAStreamsStepsReallyTake) {
  Rig rig({.nodes = 10});
  Producer fine{"fine", Patient(64 * kMiB, 1), 0, kSmall};
  fine.PutUntil(rig, 1);
  rig.Apply("fine", core::Release{0, AnalystOf()});
  Producer backlog{"backlog", Patient(4 * kMiB, 1), 0, kGiB};
  backlog.PutUntil(rig, 100);
  ASSERT_TRUE(fine.TryPut(rig));
  backlog.PutUntil(rig, 100);
  fine.PutUntil(rig, 2);
  EXPECT_EQ(fine.step, 2);
  EXPECT_TRUE(Fits(rig));
}

TEST(Promise, AndWhatAFirstStepMayTakeBeforeItsCutIsKnown) {
  for (const Rank participants : {1, 8}) {  // With one late, the others run ahead.
    Rig rig({.nodes = 10});
    Producer fine{"fine", Patient(52 * kMiB, 1), 0, kSmall};
    ASSERT_TRUE(fine.TryPut(rig));
    std::vector<Producer> ranks = Ranks("other", Patient(28 * kMiB, participants), kGiB);
    RunUntil(rig, std::span(ranks).subspan(participants / 8), 100);
    RunUntil(rig, ranks, 100);
    fine.PutUntil(rig, 1);
    EXPECT_EQ(fine.step, 1) << participants;
    EXPECT_TRUE(Fits(rig));
  }
}

TEST(Promise, ThatHoldsUpNoProgramThatServesTwoStreamsRankByRank) {
  Rig rig({.nodes = 10});
  std::vector<Producer> large = Ranks("large", Patient(60 * kMiB, 4), kGiB);
  for (Producer& small : Ranks("small", Patient(28 * kMiB, 4), kGiB)) {
    large[small.rank].PutUntil(rig, 1);
    small.PutUntil(rig, 2);
    ASSERT_EQ(small.step, 2) << "rank " << small.rank;
  }
}

// Rank 0 puts its part in pieces of 8 bytes, and is the first to seal.
std::vector<Producer> RanksWithScalars(Rank participants, std::uint64_t scalars) {
  std::vector<Producer> ranks =
      Ranks("sst", Patient(participants * scalars * 8, participants), kGiB);
  ranks[0].piece_bytes = 8;
  return ranks;
}

TEST(Promise, OneRanksTinyPutsDoNotMakeItsStepFillMemory) {
  Rig rig({.nodes = 3, .ledger_bytes = kGiB});
  std::vector<Producer> ranks = RanksWithScalars(256, 2000);
  for (const Rank rank : {0, 1}) ranks[rank].PutUntil(rig, 1);
  ASSERT_EQ(rig.Find("sst", 0)->sealed.count, 2);
  EXPECT_FALSE(core::Overpromised(rig.state()));
  EXPECT_TRUE((Producer{"other", Patient(kMiB, 1), 0, kGiB}.TryPut(rig)));
}

TEST(Promise, AStepsOwnForecastDoesNotTakeItsReservation) {
  Rig rig({.nodes = 3, .memory_bytes = 3 * kMiB, .ledger_bytes = kGiB});
  std::vector<Producer> ranks = RanksWithScalars(32, 2000);
  for (const Step step : {0, 1}) {
    for (Producer& rank : ranks) rank.PutUntil(rig, step + 1);
    EXPECT_TRUE(rig.Find("sst", step)->complete()) << "step " << step;
  }
  EXPECT_TRUE(Fits(rig));
}

TEST(Promise, NorDoesItKeepOutAnotherStreamsFirstStep) {
  Rig rig({.nodes = 3, .memory_bytes = 3 * kMiB, .ledger_bytes = kGiB});
  std::vector<Producer> ranks = RanksWithScalars(32, 2000);
  RunUntil(rig, ranks, 1);
  for (const Rank rank : {0, 1}) ranks[rank].PutUntil(rig, 2);
  ASSERT_TRUE(core::Overpromised(rig.state()));
  EXPECT_TRUE((Producer{"other", Patient(kMiB / 4, 1), 0, kGiB}.TryPut(rig)));
  RunUntil(rig, ranks, 2);
  EXPECT_TRUE(rig.Find("sst", 1)->complete());
}

TEST(Promise, AStepThatWasAdmittedLaterWaitsWithWhatItHas) {
  Rig rig({.nodes = 10});
  Producer first{"first", Patient(55 * kMiB, 1), 0, kTiny};
  Producer second{"second", Patient(55 * kMiB, 1), 0, kMiB};
  ASSERT_TRUE(first.TryPut(rig) && second.TryPut(rig));
  while (first.done < 50 * kMiB) ASSERT_TRUE(first.TryPut(rig));
  EXPECT_TRUE(rig.Find("second", 0)->suspended());
  first.PutUntil(rig, 1);
  EXPECT_TRUE(rig.Find("first", 0)->complete());
  rig.Apply("first", core::Release{0, AnalystOf()});
  second.PutUntil(rig, 1);
  EXPECT_TRUE(rig.Find("second", 0)->complete());
}

TEST(Promise, AFewTinyPutsDoNotMakeALargeStepLookLarger) {
  Rig rig({.nodes = 10});
  Producer first{"first", Patient(60 * kMiB, 1), 0, 8};
  Producer second{"second", Patient(60 * kMiB, 1), 0, kGiB};
  for (int scalar = 0; scalar < 100; ++scalar) ASSERT_TRUE(first.TryPut(rig));
  EXPECT_TRUE(second.TryPut(rig));
}

TEST(Promise, AStepThatOutgrowsTheClusterIsToldSo) {
  Rig rig({.nodes = 10});
  Producer rank{"sst", Patient(100 * kMiB, 1), 0, kTiny};
  Status fits;
  while (rank.TryPut(rig) && fits) {
    fits = core::CheckStillFits(rig.state(), *rig.Find("sst", 0), kTiny);
  }
  ASSERT_FALSE(fits);
  EXPECT_EQ(fits.error().code, Code::kTooLarge);
  EXPECT_TRUE(Fits(rig));
}

// Its puts have avoided one node, and the others have only their slack left.
TEST(Promise, APutIsTooLargeForUnevenNodesOnlyOnceTheyHaveRefusedIt) {
  Rig rig({.nodes = 5});
  rig.Apply("sst", DeclareOf(0, Patient(36 * kMiB, 1)));
  const core::StagedStep& staged = *rig.Find("sst", 0);
  for (std::uint64_t put = 0; core::CheckStillFits(rig.state(), staged, kSmall); ++put) {
    core::Commit commit = rig.Store("sst", {0, 0, put * kSmall, (put + 1) * kSmall, false});
    const auto first = static_cast<NodeId>(put % 2);
    commit.placement = core::Pack(Placement{PutId{put + 1},
                                            Striping::For(kSmall, 1, rig.state().policy),
                                            {first, static_cast<NodeId>(first + 2)}});
    ASSERT_FALSE(rig.Apply("sst", commit).error);
  }
  EXPECT_THAT(core::CheckStillFits(rig.state(), staged, kSmall).error().message,
              testing::HasSubstr("can no longer fit"));
  for (const core::Node& node : rig.state().nodes) {
    EXPECT_LE(node.memory_used() + StoredBytes(kSmall), node.info.memory_bytes);
  }
  EXPECT_TRUE(core::CheckStillFits(rig.state(), staged, kSmall, /*unrefused=*/true));
}

// Memory holds one step of each stream, as it is really stored. One reader needs them all at once.
bool FinishesWithinMemory(std::uint64_t seed) {
  constexpr Step kSteps = 4;
  sim::Rng rng(seed);
  Rig rig({.nodes = rng.OneOf<NodeId>({5, 10, 12}),
           .memory_bytes = 8 * kMiB,
           .flash_bytes = rng.OneOf<std::uint64_t>({0, kGiB})});
  const std::uint64_t streams = rng.Between(1, 3);
  std::vector<Producer> ranks;
  for (std::uint64_t stream = 0; stream < streams; ++stream) {
    const std::uint64_t bytes = core::TotalRoom(rig.state()) / streams * rng.Between(10, 48) / 100;
    const Declaration declaration = Patient(bytes, rng.Between(1, 6));
    rig.Apply(std::to_string(stream), DeclareOf(0, declaration));
    std::ranges::copy(Ranks(std::to_string(stream), declaration,
                            rng.OneOf<std::uint64_t>({kSmall, 2 * kSmall, kGiB})),
                      std::back_inserter(ranks));
  }
  const std::size_t late = rng.Below(ranks.size());
  for (Step read = 0, idle = 0; read < kSteps;) {
    const std::size_t place = rng.Below(ranks.size());
    const bool moved =
        ranks[place].step < kSteps && (place != late || idle > 50) && ranks[place].TryPut(rig);
    idle = !moved ? idle + 1 : place == late ? idle : 0;
    if (idle % 200 == 199) rig.Advance(300ms);
    if (idle > 20'000 || !Fits(rig)) return false;
    if (!std::ranges::all_of(ranks, [&](const Producer& rank) { return rank.step > read; }))
      continue;
    for (std::uint64_t stream = 0; stream < streams; ++stream) {
      rig.Apply(std::to_string(stream), core::Release{read, AnalystOf()});
    }
    ++read;
    idle = 0;
  }
  return true;
}

TEST(Promise, HoldsForAnyCutWhileRanksAndStreamsRunAhead) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    EXPECT_TRUE(FinishesWithinMemory(seed)) << "seed " << seed;
  }
}

// Nobody releases, until the ledger is full. Rank 0 is one step behind the others.
TEST(Promise, NewerStepsLeaveALateRankItsRecords) {
  for (const std::uint64_t puts_per_rank : {1, 4}) {
    for (std::uint64_t ledger = 1024 * kKiB; ledger < 1536 * kKiB; ledger += 32 * kKiB) {
      Rig rig({.ledger_bytes = ledger});
      std::vector<Producer> ranks = Ranks("sst", Patient(32 * 64, 32), 64 / puts_per_rank);
      for (Step step = 0; ranks[1].step == step; ++step) {
        RunUntil(rig, std::span(ranks).subspan(1), step + 1);
        ranks[0].PutUntil(rig, step);
        ASSERT_EQ(ranks[0].step, step) << "with a ledger of " << ledger;
      }
      EXPECT_GT(rig.state().metadata_bytes, core::MetadataBudget(rig.state()) / 4 * 3);
    }
  }
}

// Steps 0 and 1 are freed. Rank 0 is late with step 2, and the others have run ahead.
class LateRank : public testing::Test {
 protected:
  LateRank() {
    RunUntil(rig_, ranks_, 2);
    for (const Step step : {0, 1}) rig_.Apply("sst", core::Release{step, AnalystOf()});
    RunUntil(rig_, std::span(ranks_).subspan(1), 1000);
  }
  bool RepeatsStep0() { return !rig_.Apply("sst", rig_.Store("sst", {0, 0, 0, 64})).error; }

  Rig rig_{{.ledger_bytes = kMiB}};
  std::vector<Producer> ranks_ = Ranks("sst", Patient(32 * 64, 32), 64);
};

TEST_F(LateRank, CanRepeatFreedStepsAfterTheOthersRanAhead) {
  EXPECT_LT(ranks_[1].step, 1000);
  EXPECT_TRUE(RepeatsStep0());
}

TEST_F(LateRank, AndAfterAnotherStreamHasFilledTheLedger) {
  Producer other{"other", Patient(64, 1), 0, 64};
  other.PutUntil(rig_, 1000);
  EXPECT_LT(other.step, 1000);
  for (const Step step : {0, 1, 2}) rig_.Apply("other", core::Release{step, AnalystOf()});
  EXPECT_TRUE(RepeatsStep0());
}

// The ledger is so small that the very first step ahead of the late rank finds it full.
TEST(Promise, NorDoesASecondStepForgetWhatALateRankMayRepeat) {
  std::size_t tried = 0;
  for (std::uint64_t ledger = 256 * kKiB; ledger < 768 * kKiB; ledger += 16 * kKiB) {
    Rig rig({.ledger_bytes = ledger, .lends = true});
    std::vector<Producer> ranks = Ranks("sst", Patient(512 * 64, 512), 64);
    for (const Step step : {0, 1}) {
      RunUntil(rig, ranks, step + 1);
      rig.Apply("sst", core::Release{step, AnalystOf()});
    }
    RunUntil(rig, std::span(ranks).subspan(1), 3);
    const std::size_t remembered = rig.state().remembered.size();
    RunUntil(rig, std::span(ranks).subspan(1), 4);
    EXPECT_EQ(ranks[1].step, 4) << ledger;
    EXPECT_EQ(rig.state().remembered.size(), remembered) << ledger;
    tried += remembered == 2 ? 1 : 0;
  }
  EXPECT_GT(tried, 0);
}

TEST(Promise, BacklogsLeaveANewStreamItsRecords) {
  Rig rig({.ledger_bytes = 4 * kMiB});
  std::vector<Producer> ahead;
  for (int stream = 0; stream < 20; ++stream) {
    ahead.push_back({std::to_string(stream), Patient(64, 2), 1, 64});
  }
  RunUntil(rig, ahead, 3);
  Producer{"unread", Patient(64, 1), 0, 64}.PutUntil(rig, 100'000);
  RunUntil(rig, ahead, 200);
  EXPECT_TRUE((Producer{"results", Patient(64, 1), 0, 64}.TryPut(rig)));
  EXPECT_EQ(rig.state().overdrawn_by, Generation{});
}

TEST(Promise, AndTheStepAfterThoseThatAreOpen) {
  Rig rig({.ledger_bytes = 4 * kMiB});
  Producer ice{"ice", Patient(64, 1), 0, 64};
  ice.PutUntil(rig, 1);
  Producer{"unread", Patient(64, 1), 0, 64}.PutUntil(rig, 100'000);
  EXPECT_THAT(core::WhyLedgerIsFull(rig.state()), testing::HasSubstr("stream 'unread' holds"));
  for (const Step step : {0, 1, 2}) {
    ASSERT_FALSE(rig.Apply("ice", core::Pin{step, AnalystOf(), Token{1}}).error);
    ASSERT_TRUE(ice.TryPut(rig)) << "after step " << step;
  }
  for (Step step = 0; step < 20; ++step) rig.Apply("unread", core::Release{step, AnalystOf()});
  EXPECT_EQ(core::WhyLedgerIsFull(rig.state()), "");
}

TEST(Pins, BorrowMemoryAndThenWaitForReleases) {
  constexpr Rank kReaders = 200'000;
  Rig rig({.nodes = 3, .memory_bytes = 4 * kMiB, .ledger_bytes = 4 * kMiB, .lends = true});
  Declaration declaration = Patient(64, 1);
  declaration.consumers = {{"analysis", kReaders}};
  Producer{"sst", declaration, 0, 64}.PutUntil(rig, 1);
  const auto pin = [&](Rank rank) {
    return rig.Apply("sst", core::Pin{0, {"analysis", rank}, Token{1}}).error;
  };
  Rank pinned = 0;
  while (pinned < kReaders && !pin(pinned)) ++pinned;
  ASSERT_LT(pinned, kReaders);
  EXPECT_EQ(pin(pinned)->code, Code::kBackpressure);
  EXPECT_GT(rig.state().loan_bytes, kMiB);
  EXPECT_FALSE(pin(0));
  for (const Rank rank : {0, 1}) rig.Apply("sst", core::Release{0, {"analysis", rank}});
  EXPECT_FALSE(pin(pinned));
}

TEST(Promise, RoomIsWhatClientsCanFill) {
  Rig rig({.nodes = 16});
  const std::int64_t even = core::EmptyRoom(rig.state()).all;
  for (NodeId node = 0; node < 2; ++node) {  // Too few for any stripe, after a loss.
    core::Join larger = rig.Restart(node);
    larger.node.memory_bytes *= 4;
    rig.Apply(larger);
  }
  EXPECT_EQ(core::EmptyRoom(rig.state()).all, even);
  for (NodeId node = 2; node < 6; ++node) {  // Clients are then told to make narrower ones.
    core::Join larger = rig.Restart(node);
    larger.node.memory_bytes *= 4;
    rig.Apply(larger);
  }
  EXPECT_GT(core::EmptyRoom(rig.state()).all, 2 * even);
  EXPECT_EQ(core::PolicyInUse(rig.state()).data, 4);
}

TEST(Size, DoesNotDependOnNodeIds) {
  const auto loan_with = [](NodeId id) {
    Rig rig({.nodes = 3, .lends = true});
    core::Join join{rig.Restart(0).node};
    join.node.id = id;
    join.node.host = "new";
    EXPECT_FALSE(rig.Apply(join).error);
    return core::MostLoan(rig.state(), 0);
  };
  EXPECT_EQ(loan_with(100), loan_with(3));
}

TEST(Size, OfANodeThatJoinsLeavesAFillingStepItsRecords) {
  std::set<bool> joined;
  for (std::uint64_t memory = kMiB / 4; memory <= 4 * kMiB; memory *= 2) {
    Rig rig({.nodes = 3, .ledger_bytes = 4 * kMiB, .lends = true});
    std::vector<Producer> ranks = Ranks("sst", Patient(4 * 8000, 4), 8);
    ranks[0].PutUntil(rig, 1);
    core::Join join{rig.Restart(0).node};
    join.node.id = 3;
    join.node.host = "new";
    join.node.memory_bytes = memory;
    join.node.ledger_bytes = memory / 8;
    joined.insert(!rig.Apply(join).error);
    RunUntil(rig, ranks, 1);
    EXPECT_TRUE(rig.Find("sst", 0)->complete()) << memory;
  }
  EXPECT_EQ(joined.size(), 2);
}

TEST(Size, IsJudgedWithoutEarlierLists) {
  Rig rig({.nodes = 3});
  rig.Apply("sst", DeclareOf(0, Patient(20 * kKiB, 2)));
  rig.Apply("sst", DeclareOf(1, Patient(12 * kMiB, 2)));
  core::Commit listed = rig.Store("sst", {1, 0, 0, 13 * kMiB});
  core::Layout layout;
  core::Append(layout, {{}, 12 * kMiB, 13 * kMiB});
  listed.layout = core::Pack(layout);
  ASSERT_FALSE(rig.Apply("sst", listed).error);
  for (const Step step : {0, 1}) rig.Apply("sst", core::Abort{step});
  EXPECT_TRUE((Producer{"sst", Patient(14 * kMiB, 1), 0, kGiB, 2}.TryPut(rig)));
}

TEST(Recutting, TakesAboutAsLongAsTheFirstCut) {
  constexpr std::uint64_t kSide = 3000;
  Rig rig;
  const Declaration declaration{
      .arrays = {{"t", DType::kUint8, {kSide, kSide}}, {"time", DType::kUint8, {1}}},
      .consumers = {{"analysis", 1}}};
  std::vector<std::clock_t> took;
  for (const Step step : {0, 1}) {
    rig.Apply("sst", DeclareOf(step, declaration));
    core::Layout time;
    core::Append(time, 1, 1, {{0}, {1}});
    core::Layout lines;
    for (std::uint64_t k = 0; k < kSide; ++k) {
      core::Append(lines, 0, 1, step == 0 ? Box{{0, k}, {kSide, 1}} : Box{{k, 0}, {1, kSide}});
    }
    const std::clock_t began = std::clock();
    for (const core::Layout& layout : {time, lines}) {
      core::Commit commit = rig.Store("sst", {step, 0, 0, core::BytesOf(layout), false});
      commit.layout = core::Pack(layout);
      ASSERT_FALSE(rig.Apply("sst", commit).error);
    }
    took.push_back(std::clock() - began);
  }
  EXPECT_LT(took[1], 20 * took[0]);
}

TEST(Adoption, TakesLessTimeThanThePutsInALongBacklog) {
  constexpr Step kSteps = 16'000;
  Rig rig({.ledger_bytes = kGiB});
  const std::clock_t began = std::clock();
  Producer{"backlog", Patient(64, 1), 0, 64}.PutUntil(rig, kSteps);
  const std::clock_t putting = std::clock() - began;
  rig.Apply(core::DeclareDead{rig.ReceiptOf(0)});
  std::vector<core::Command> adoptions;
  for (const auto& [generation, staged] : rig.state().steps) {
    const core::PlacementView put = staged.contents.placements[0];
    for (const std::uint32_t fragment : core::FindMisplaced(rig.state(), put)) {
      const Receipt adopter =
          rig.ReceiptOf(core::AdopterOf(rig.state(), staged, put, fragment, 0, false));
      adoptions.emplace_back(core::StepCommand{
          generation, core::Adopt{adopter, put.put, fragment, rig.state().map_version}});
    }
  }
  const std::clock_t proposed = std::clock();
  rig.Apply(std::move(adoptions));
  EXPECT_LT(std::clock() - proposed, putting);
  EXPECT_EQ(rig.state().nodes[0].stored_bytes, 0);
}

TEST(Eviction, OfManyStepsTakesLessTimeThanPuttingThem) {
  constexpr Step kSteps = 8000;
  Rig rig({.flash_bytes = kGiB, .ledger_bytes = kGiB});
  const std::clock_t began = std::clock();
  Producer{"backlog", Patient(2 * kKiB, 1), 0, kGiB}.PutUntil(rig, kSteps);
  const std::clock_t putting = std::clock() - began;
  std::vector<core::Command> spills;
  for (const auto& [generation, staged] : rig.state().steps) {
    spills.emplace_back(core::StepCommand{generation, core::StartSpill{}});
  }
  rig.Apply(std::move(spills));
  rig.Advance(50ms);

  const std::clock_t declared = std::clock();
  rig.Apply("large", DeclareOf(0, Patient(40 * kMiB, 1)));
  EXPECT_LT(std::clock() - declared, putting);
  EXPECT_TRUE(rig.Find("large", 0)->has_room());
  EXPECT_TRUE(rig.Find("backlog", kSteps / 4 * 3)->evicted());
}

}  // namespace
}  // namespace sluice::test
