#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include <boost/mp11/algorithm.hpp>

#include "core/steps/plans.h"
#include "support/results.h"
#include "unit/core/churn.h"

namespace sluice::test {
namespace {

// Where a reader would be sent for all of each step. It comes from lookups that are not saved.
std::set<Bytes> PlansOf(const core::State& state) {
  std::set<Bytes> found;
  for (const auto& [generation, staged] : state.steps) {
    core::Layout whole;
    core::Append(whole, 0, 1, {{0}, staged.declaration().arrays[0].shape});
    const core::Plan plan = core::PlanFor(staged, whole);
    EXPECT_EQ(plan.matches.size(), staged.contents.puts.size());
    for (const core::Plan::Match& match : plan.matches) {
      found.insert(Encode(std::pair(plan.puts[match.put], match.stored)));
    }
  }
  return found;
}

TEST(Snapshot, TellsItsLoanBeforeItIsUnpacked) {
  Rig rig({.ledger_bytes = 64 * kKiB, .lends = true});
  std::vector<std::pair<std::uint64_t, LogIndex>> told;
  core::Ledger replica(core::NoMigration, [&](std::uint64_t bytes) {
    told.emplace_back(bytes, replica.state().index);
  });
  ASSERT_FALSE(rig.Apply("sst", DeclareOf(0, StepOf(kMiB, 1000))).error);
  const std::uint64_t loan = rig.state().loan_bytes;
  ASSERT_GT(loan, 0);
  ASSERT_TRUE(replica.Restore(rig.ledger().Snapshot()));
  EXPECT_EQ(told, (decltype(told){{loan, 0}}));
}

TEST(Snapshot, TellsABacklogsLoanToo) {
  Rig rig({.ledger_bytes = 256 * kKiB, .lends = true});
  for (Step step = 0; step < 200; ++step) {
    ASSERT_FALSE(rig.Apply("sst", DeclareOf(step, StepOf(8))).error);
    ASSERT_FALSE(rig.Apply("sst", rig.Store("sst", {step, 0, 0, 8})).error);
  }
  ASSERT_GT(rig.state().backlog_loan_bytes, 0);
  std::uint64_t told = 0;
  core::Ledger replica(core::NoMigration, [&](std::uint64_t bytes) { told = bytes; });
  ASSERT_TRUE(replica.Restore(rig.ledger().Snapshot()));
  EXPECT_EQ(told, rig.state().lent_bytes());
}

// From every index one replica is restored, and follows the log for a while.
TEST(Snapshot, AtAnyIndexContinuesIdentically) {
  constexpr std::size_t kFollowers = 12;
  for (std::uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Churn churn(seed);
    const core::Ledger& original = churn.rig().ledger();
    std::deque<core::Ledger> replicas;
    churn.rig().on_applied = [&](const auto&, ByteView entry, const core::Applied& applied) {
      for (core::Ledger& replica : replicas) {
        EXPECT_TRUE(Encode(replica.ApplyEntry(entry, Rig::kOrigin)) == Encode(applied));
      }
      const Bytes snapshot = original.Snapshot();
      EXPECT_TRUE(Must(replicas.emplace_back().Restore(snapshot)));
      EXPECT_TRUE(replicas.front().Snapshot() == snapshot);
      EXPECT_EQ(PlansOf(replicas.front().state()), PlansOf(original.state()));
      if (replicas.size() > kFollowers) replicas.pop_front();
    };
    churn.Run(400);
  }
}

// These have a number for each of their fields.
using NumberedParts =
    boost::mp11::mp_list<core::StepSet, core::Epochs, core::StreamSteps, core::EndedSteps,
                         core::Beginning, core::Writers, core::Readers, core::Subscriptions,
                         core::StreamNews, core::GiveUps, core::StreamRoom, core::StreamLists,
                         core::DiskMarks, core::LateMarks, core::Dormancy, core::StepRoom,
                         core::FillTimeout, core::StepContents, core::Fences, core::StepStorage,
                         core::FlashRecord, core::StepHolders, core::Opens, core::StepMetadata>;

template <class Field>
void NoteSavedFields(const Field& field, std::set<const void*>& saved) {
  if constexpr (boost::mp11::mp_contains<NumberedParts, Field>::value) {
    boost::pfr::for_each_field(field, [&](const auto& inner) { NoteSavedFields(inner, saved); });
  } else if constexpr (!codec::kIs<Field, Unsaved>) {
    saved.insert(&field);
  }
}

template <class Record, class Part = Record, class... OtherParts>
void ExpectEveryFieldTagged() {
  const Record record{};
  std::set<const void*> saved;
  const auto note = [&](const auto& field) { NoteSavedFields(field, saved); };
  boost::pfr::for_each_field(static_cast<const Part&>(record), note);
  (boost::pfr::for_each_field(static_cast<const OtherParts&>(record), note), ...);
  unsigned last = 0;
  codec::Tags<Record>::Visit(record, [&](unsigned tag, const auto& field) {
    EXPECT_GT(tag, std::exchange(last, tag));
    EXPECT_EQ(saved.erase(&field), 1) << "field " << tag;
  });
  EXPECT_EQ(saved.size(), 0) << "a field has no number in core/records/tags.h";
}

TEST(Snapshot, HasANumberForEveryField) {
  ExpectEveryFieldTagged<core::State, core::Overview, core::Records>();
  ExpectEveryFieldTagged<core::Node>();
  ExpectEveryFieldTagged<core::Stream>();
  ExpectEveryFieldTagged<core::StagedStep>();
}

TEST(Snapshot, GivesAMissingFieldItsDefaultAndRefusesAnUnknownOne) {
  const core::Node node = Must(Decode<core::Node>(Encode(std::array{1, 7, 0})));
  EXPECT_EQ(node.domain, 7);
  EXPECT_TRUE(node.removed);
  EXPECT_FALSE(Decode<core::Node>(Encode(std::array{1, 7, 99, 0})));
}

TEST(Snapshot, NeverMovesAReplicaBack) {
  Rig rig;
  const Bytes older = rig.ledger().Snapshot();
  rig.Apply("sst", DeclareOf(0, StepOf(100)));
  core::Ledger replica;
  EXPECT_TRUE(Must(replica.Restore(rig.ledger().Snapshot())));
  EXPECT_FALSE(Must(replica.Restore(older)));
  EXPECT_EQ(replica.Snapshot(), rig.ledger().Snapshot());
}

TEST(Snapshot, CutShortOrOfAnotherFormatIsRefused) {
  Churn churn(1);
  churn.Run(50);
  Bytes snapshot = churn.rig().ledger().Snapshot();
  core::Ledger replica;
  for (std::size_t size = 0; size < snapshot.size(); ++size) {
    EXPECT_FALSE(replica.Restore(ByteView(snapshot).first(size)).value_or(false)) << size;
  }
  snapshot[0] = std::byte{0xFF};
  EXPECT_TRUE(FailsWith(replica.Restore(snapshot), Code::kDenied, "format"));
  EXPECT_EQ(replica.state().index, 0);
}

}  // namespace
}  // namespace sluice::test
