// Catalogs leave the ledger and return as they were, and the ledger's sums follow them.
#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>
#include <ranges>

#include "core/catalogs/catalog_rules.h"
#include "core/catalogs/contents.h"
#include "core/catalogs/edition.h"
#include "core/records/metadata.h"
#include "core/steps/moves.h"
#include "core/views.h"
#include "node/timeouts.h"
#include "scenarios/catalog_nodes.h"
#include "support/results.h"
#include "unit/core/churn.h"

namespace sluice::test {
namespace {

// Puts steps that nobody reads, until one gets no room. Returns how many it has put.
Step PileUp(Rig& rig, CatalogNodes& nodes, Step most, Rank ranks, std::uint64_t bytes_a_rank,
            Step stride = 1) {
  for (Step count = 0; count < most; ++count) {
    const Step step = count * stride;
    if (rig.Apply("s", DeclareOf(step, StepOf(ranks * bytes_a_rank, ranks))).error) return count;
    nodes.Settle();
    if (!rig.Find("s", step)->has_room()) return count;
    for (Rank rank = 0; rank < ranks; ++rank) {
      const Slice slice{step, rank, rank * bytes_a_rank, (rank + 1) * bytes_a_rank};
      if (rig.Apply("s", rig.Store("s", slice)).error) return count;
    }
  }
  nodes.Settle();
  return most;
}

core::Command WantOf(const Rig& rig, Step step, core::CatalogUse use) {
  return core::StepCommand{rig.Find("s", step)->generation, core::WantCatalog{use}};
}

TEST(Catalogs, OfAMillionFragmentsAreSummarisedOverSeveralEntriesThoughOneMovesMeanwhile) {
  constexpr Rank kRanks = 64;
  constexpr std::uint64_t kBytes = 4 * kGiB;
  Rig rig({.nodes = 10, .memory_bytes = 200 * kGiB, .ledger_bytes = kGiB});
  ASSERT_FALSE(rig.Apply("s", DeclareOf(0, StepOf(kRanks * kBytes, kRanks))).error);
  for (Rank rank = 0; rank < kRanks; ++rank) {
    ASSERT_FALSE(
        rig.Apply("s", rig.Store("s", {0, rank, rank * kBytes, (rank + 1) * kBytes})).error);
  }
  const core::State& state = rig.state();
  const core::StagedStep& staged = *rig.Find("s", 0);
  CatalogNodes nodes(rig, {.longest_stay = 300ms});
  const auto summarised = [&] {
    const core::CatalogRecord* record = state.catalogs.Find(staged.generation);
    return record != nullptr ? record->summary.puts : 0;
  };
  for (int round = 0; round < 8 && summarised() == 0; ++round) nodes.Settle(1);
  ASSERT_GT(summarised(), 0);
  EXPECT_LT(summarised(), kRanks / 3);

  const core::PlacementView first = staged.contents.placements[0];
  NodeId adopter = 0;
  while (std::ranges::count(first.StripeAt(0), adopter) > 0) ++adopter;
  const Receipt holder = rig.ReceiptOf(first.nodes[0]);
  const core::Adopt adopt{rig.ReceiptOf(adopter), first.put, 0, state.map_version};
  rig.Apply({core::StepCommand{staged.generation, core::Shed{holder, core::Shedding::kOnFlash}},
             core::StepCommand{staged.generation, adopt},
             core::StepCommand{staged.generation, core::Shed{holder, core::Shedding::kNo}}});
  ASSERT_EQ(staged.contents.placements[0].nodes[0], adopter);
  std::vector<std::uint64_t> marks(state.nodes.size());
  for (const core::PlacementView placement : staged.contents.placements) {
    for (std::uint32_t index = 0; index < placement.nodes.size(); ++index) {
      marks[placement.nodes[index]] += core::FragmentMark(placement.put, index);
    }
  }

  nodes.Settle(16);
  ASSERT_FALSE(staged.catalog.present());
  const core::PlacementSummary& summary = state.catalogs.Find(staged.generation)->summary;
  EXPECT_FALSE(summary.any_misplaced);
  for (std::size_t node = 0; node < marks.size(); ++node) {
    EXPECT_EQ(summary.PartOf(node).fragments, marks[node]);
  }
}

TEST(Catalogs, ReturnAsTheyLeftHoweverCommandsAreRepeatedOrDelayed) {
  std::size_t returns = 0;
  for (std::uint64_t seed = 0; seed < 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Churn churn(seed);
    Rig& rig = churn.rig();
    const core::State& state = rig.state();
    core::Ledger twin;
    Must(twin.Replace(rig.ledger().Snapshot()));
    rig.on_applied = [&](const auto&, ByteView entry, const auto&) {
      twin.ApplyEntry(entry, {});
      const Bytes snapshot = rig.ledger().Snapshot();
      ASSERT_TRUE(twin.Snapshot() == snapshot);
      Must(twin.Replace(snapshot));
      for (const auto& [generation, staged] : state.steps) {
        returns += staged.catalog.returned_at == state.index ? 1 : 0;
        const core::Edition* edition = state.catalogs.FindEdition(generation);
        if (edition == nullptr || !staged.catalog.present()) continue;
        ASSERT_EQ(ChecksumOf(core::EncodeCatalog(staged)), edition->checksum);
      }
    };
    sim::Rng rng(seed);
    CatalogNodes nodes(rig, {.page_bytes = 64, .longest_stay = 300ms});
    std::vector<core::Command> sent{core::Barrier{}};
    for (int round = 0; round < 200; ++round) {
      churn.Run(3);
      std::vector<core::Command> entry = nodes.Commands();
      for (const Generation generation : std::views::keys(state.steps)) {
        const auto use = rng.OneOf({core::CatalogUse::kRepair, core::CatalogUse::kCall});
        if (rng.Percent(10))
          entry.emplace_back(core::StepCommand{generation, core::WantCatalog{use}});
      }
      sent.insert(sent.end(), entry.begin(), entry.end());
      std::erase_if(entry, [&](const auto&) { return rng.Percent(10); });
      entry.push_back(rng.Pick(sent));
      rig.Apply(std::move(entry));
    }
    for (const char* stream : {"ocean", "ice"}) rig.Apply(stream, core::Rewind{0, Token{~seed}});
    EXPECT_TRUE(state.declarations.empty() && state.tilings.empty());
    EXPECT_TRUE(state.catalogs.records.empty());
    EXPECT_EQ(state.whole_bytes(), state.stream_metadata_bytes);
  }
  EXPECT_GT(returns, 100);
}

TEST(Catalogs, OfSmallStepsAndOfShortBacklogsStay) {
  for (const auto& [steps, ranks] : {std::pair{1000, 4}, {4, 2000}}) {
    Rig rig({.memory_bytes = kGiB, .ledger_bytes = 16 * kMiB});
    CatalogNodes nodes(rig);
    ASSERT_EQ(PileUp(rig, nodes, steps, ranks, 4096), steps);
    EXPECT_TRUE(rig.state().catalogs.records.empty());
  }
}

TEST(Catalogs, LetABacklogGoOnUntilMemoryIsFull) {
  for (const Step stride : {1, 10}) {
    Rig rig({.nodes = 12, .memory_bytes = 128 * kMiB, .ledger_bytes = 6 * kMiB, .lends = true});
    CatalogNodes nodes(rig);
    PileUp(rig, nodes, 1000, 1000, 4096, stride);
    const core::Node& node = rig.state().nodes[0];
    EXPECT_GT(node.resident_bytes, node.info.memory_bytes / 4 * 3) << stride;
    EXPECT_LE(node.memory_used(), node.info.memory_bytes);
    EXPECT_GT(rig.state().backlog_loan_bytes, 0);
    const BufferStatus waiting = core::StatusOf(rig.state()).buffers.back();
    EXPECT_EQ(waiting.wait_cause, WaitCause::kMemory);
    EXPECT_NE(waiting.waiting_for.find("the ledger's records"), std::string::npos)
        << waiting.waiting_for;
    rig.Apply("s", core::Rewind{0, Token{1}});
    EXPECT_EQ(rig.state().backlog_loan_bytes, 0);
  }
}

// Returns whether the step got room. Each has a declaration of its own, if its array is `renamed`.
bool PutSmallStep(Rig& rig, const std::string& stream, Step step, Rank ranks, bool renamed) {
  constexpr std::uint64_t kBytes = 4096;
  Declaration declaration = StepOf(ranks * kBytes, ranks);
  if (renamed) declaration.arrays[0].name = fmt::format("{:0>200}", step);
  if (rig.Apply(stream, DeclareOf(step, declaration)).error ||
      !rig.Find(stream, step)->has_room()) {
    return false;
  }
  for (Rank rank = 0; rank < ranks; ++rank) {
    const Slice slice{step, rank, rank * kBytes, (rank + 1) * kBytes};
    EXPECT_FALSE(rig.Apply(stream, rig.Store(stream, slice)).error);
  }
  return true;
}

TEST(Catalogs, ThatAreTooSmallToLeaveLetBacklogsGoOnUntilMemoryIsFull) {
  for (const auto& [streams, ranks, stride, renamed] :
       {std::tuple<Step, Rank, Step, bool>{155, 48, 1, false},
        {155, 48, 6, true},
        {1, 4, 10, true}}) {
    SCOPED_TRACE(fmt::format("{} streams of {} ranks, by {}", streams, ranks, stride));
    Rig rig({.nodes = 12, .memory_bytes = 96 * kMiB, .ledger_bytes = 8 * kMiB, .lends = true});
    const core::State& state = rig.state();
    CatalogNodes nodes(rig);
    Step count = 0;
    while (PutSmallStep(rig, fmt::to_string(count % streams), count / streams * stride, ranks,
                        renamed)) {
      ASSERT_LE(state.metadata_bytes, core::MetadataBudget(state));
      if (++count % 500 == 0) nodes.Settle();
    }
    const core::Node& node = state.nodes[0];
    EXPECT_GT(node.memory_used(), node.info.memory_bytes / 4 * 3) << count;
    EXPECT_LE(node.memory_used(), node.info.memory_bytes);
    RecordProperty(fmt::format("steps_by_{}", stride),
                   fmt::format("{} {} {}", count, node.resident_bytes, node.lent_bytes));
    for (Step stream = 0; stream < streams; ++stream) {
      rig.Apply(fmt::to_string(stream), core::Rewind{0, Token{1}});
    }
    EXPECT_EQ(state.backlog_loan_bytes, 0);
  }
}

TEST(Catalogs, LetABacklogGoOnWhoseEveryStepOutgrowsTheLedgersShare) {
  for (const Step stride : {1, 10}) {
    Rig rig({.nodes = 12, .memory_bytes = kGiB, .ledger_bytes = kMiB, .lends = true});
    CatalogNodes nodes(rig);
    EXPECT_EQ(PileUp(rig, nodes, 12, 4000, 4096, stride), 12);
  }
}

// As a client does, it repeats each call that is refused. Whether the step is complete in the end.
bool PutPatiently(Rig& rig, CatalogNodes& nodes, const std::string& stream, Step step,
                  const Declaration& declaration) {
  const auto insist = [&](const auto& passes) {
    for (int tries = 0; tries < 8; ++tries, nodes.Settle()) {
      if (passes()) return true;
    }
    return false;
  };
  if (!insist([&] { return !rig.Apply(stream, DeclareOf(step, declaration)).error; })) return false;
  if (declaration.open_steps > 0) rig.Apply(stream, core::Pin{step, {"analysis"}, Token{1}});
  return std::ranges::all_of(std::views::iota(0U, declaration.participants), [&](Rank rank) {
    return insist([&] {
      return rig.Find(stream, step)->has_room() &&
             !rig.Apply(stream, rig.Store(stream, {step, rank, rank, rank + 1ULL})).error;
    });
  });
}

TEST(Catalogs, LeaveForADeclarationThatTheFullLedgerRefuses) {
  Rig rig({.nodes = 64, .memory_bytes = kGiB, .ledger_bytes = 2 * kMiB});
  CatalogNodes nodes(rig);
  for (int member = 0; member < 8; ++member) {
    Declaration declaration = StepOf(1);
    declaration.attributes.push_back(
        {.name = "notes", .is_text = true, .texts = {std::string(50'000 + member, 'x')}});
    ASSERT_TRUE(PutPatiently(rig, nodes, fmt::format("m{}", member), 0, declaration)) << member;
  }
}

TEST(Catalogs, OfOpenStepsLeaveIfTheLedgerCannotHoldTheirWindow) {
  Rig rig({.nodes = 64, .memory_bytes = kGiB, .ledger_bytes = kMiB});
  CatalogNodes nodes(rig);
  Declaration declaration = StepOf(500, 500);
  declaration.open_steps = 12;
  for (Step step = 0; step < declaration.open_steps; ++step) {
    ASSERT_TRUE(PutPatiently(rig, nodes, "s", step, declaration)) << step;
  }
  ASSERT_FALSE(rig.Find("s", 0)->catalog.present());
  rig.Apply(WantOf(rig, 0, core::CatalogUse::kCall));
  nodes.Settle(1);
  EXPECT_TRUE(rig.Find("s", 0)->catalog.present());
}

TEST(Catalogs, OfStepsThatReadersCatchUpOnDoNotStopTheModel) {
  constexpr Step kBacklog = 12;
  constexpr Step kOpen = 9;
  for (const Rank ranks : {500, 2000}) {
    SCOPED_TRACE(ranks);
    Rig rig({.nodes = 12, .memory_bytes = kGiB, .ledger_bytes = kMiB, .lends = true});
    CatalogNodes nodes(rig);
    ASSERT_EQ(PileUp(rig, nodes, kBacklog, ranks, 1), kBacklog);
    for (Step step = 0; step < kOpen; ++step) {
      ASSERT_FALSE(rig.Apply("s", core::Pin{step, {"analysis"}, Token{step + 1}}).error);
      rig.Apply(WantOf(rig, step, core::CatalogUse::kCall));
      nodes.Settle();
      ASSERT_TRUE(rig.Find("s", step)->catalog.present());
    }
    for (Step step = kBacklog; step < kBacklog + 8; ++step) {
      ASSERT_TRUE(PutPatiently(rig, nodes, "s", step, StepOf(ranks, ranks))) << step;
    }
    // The steps that nobody has opened still leave, and do not pile up on the loan.
    EXPECT_LT(rig.state().loan_bytes, (kOpen + 4) * rig.Find("s", 0)->metadata.whole);
  }
}

TEST(Catalogs, CostANodeLessThanAThirdOnEightTimesAsManyNodes) {
  const auto cost_of_a_step = [](NodeId count) {
    Rig rig({.nodes = count, .memory_bytes = kGiB, .ledger_bytes = 32 * kMiB, .lends = true});
    CatalogNodes nodes(rig);
    EXPECT_EQ(PileUp(rig, nodes, 6, 16384, 4096), 6);
    EXPECT_LT(node::Timeouts(rig.state()).dead, 6s);
    const core::Catalogs& catalogs = rig.state().catalogs;
    return rig.state().settled_metadata / std::max<std::size_t>(catalogs.records.size(), 1);
  };
  const std::uint64_t on_few = cost_of_a_step(16);
  const std::uint64_t on_many = cost_of_a_step(128);
  EXPECT_GT(on_few, 3 * on_many);
  RecordProperty("bytes", fmt::format("{} {}", on_few, on_many));
}

TEST(Catalogs, LeaveNoMoreInTheLedgerThanItCounts) {
  Rig rig({.nodes = 33, .memory_bytes = kGiB});
  CatalogNodes nodes(rig, {.page_bytes = 256, .longest_stay = 1s});
  ASSERT_EQ(PileUp(rig, nodes, 130, 65, 4096), 130);
  const auto heap = [] { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; };
  const Bytes snapshot = rig.ledger().Snapshot();
  const std::uint64_t before = heap();
  core::Ledger replica;
  Must(replica.Replace(snapshot));
  EXPECT_GE(rig.state().replicated_bytes(),
            heap() - before + core::kSnapshotCopies * snapshot.size());
}

TEST(Catalogs, ThatAreAllWantedAtOnceTakeTurnsWithinTheBudget) {
  for (const auto use : {core::CatalogUse::kRepair, core::CatalogUse::kCall}) {
    constexpr Step kSteps = 40;
    Rig rig({.nodes = 12, .memory_bytes = kGiB, .ledger_bytes = 2 * kMiB, .lends = true});
    const core::State& state = rig.state();
    CatalogNodes nodes(rig);
    ASSERT_EQ(PileUp(rig, nodes, kSteps, 500, 4096), kSteps);
    std::vector<Generation> away;
    for (const auto& [generation, staged] : state.steps) {
      if (!staged.catalog.present()) away.push_back(generation);
    }
    rig.on_applied = [&](const auto&...) {
      ASSERT_LE(state.metadata_bytes,
                core::MetadataBudget(state) + rig.Find("s", 0)->metadata.whole);
    };
    std::vector<core::Command> wants;
    for (Step step = 0; step < kSteps; ++step) wants.push_back(WantOf(rig, step, use));
    for (int round = 0; round < 1000; ++round) {
      rig.Apply(wants);
      if (auto commands = nodes.Commands(); !commands.empty()) rig.Apply(std::move(commands));
    }
    EXPECT_GT(away.size(), kSteps / 2);
    for (const Generation generation : away) {
      EXPECT_GT(state.FindStep(generation)->catalog.returned_at, 0);
    }
  }
}

TEST(Catalogs, ReturnForRepairSeveralAtOnceOnABoundedLoan) {
  constexpr Step kSteps = 40;
  Rig rig({.nodes = 12, .memory_bytes = 64 * kMiB, .ledger_bytes = 2 * kMiB, .lends = true});
  const core::State& state = rig.state();
  CatalogNodes nodes(rig);
  ASSERT_EQ(PileUp(rig, nodes, kSteps, 1000, 4096), kSteps);
  for (Step step = 0; step < kSteps; ++step)
    rig.Apply(WantOf(rig, step, core::CatalogUse::kRepair));
  EXPECT_GE(state.catalogs.recalled.size(), 5);
  EXPECT_LE(state.metadata_bytes, core::MetadataBudget(state));
  EXPECT_LE(state.loan_bytes, 64 * kMiB / 8);
}

// Its sender has dropped the copy since.
TEST(Catalogs, AnAdoptionThatWasRefusedWhileOneWasAwayStaysRefused) {
  Rig rig;
  CatalogNodes nodes(rig, {.longest_stay = 10s});
  PileUp(rig, nodes, 1, 1, 4096);
  const core::StagedStep& staged = *rig.Find("s", 0);
  ASSERT_FALSE(staged.catalog.present());
  rig.Apply(WantOf(rig, 0, core::CatalogUse::kRepair));
  nodes.Settle();
  const NodeId dead = staged.contents.placements[0].nodes[0];
  rig.Apply(core::DeclareDead{rig.ReceiptOf(dead)});
  const NodeId adopter =
      core::AdopterOf(rig.state(), staged, staged.contents.placements[0], 0, 0, false);
  core::Adopt adopt{rig.ReceiptOf(adopter), staged.contents.placements[0].put, 0,
                    rig.state().map_version};
  rig.Apply(core::StepCommand{staged.generation, adopt});
  EXPECT_EQ(staged.contents.placements[0].nodes[0], dead);

  adopt.catalog_returned_at = staged.catalog.returned_at;
  rig.Apply(core::StepCommand{staged.generation, adopt});
  EXPECT_EQ(staged.contents.placements[0].nodes[0], adopter);
  EXPECT_EQ(rig.state().catalogs.FindEdition(staged.generation), nullptr);
}

}  // namespace
}  // namespace sluice::test
