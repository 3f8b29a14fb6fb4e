// The sums and indexes that the ledger keeps in step, and what it forgets.
#include <gtest/gtest.h>

#include <algorithm>

#include "core/budget/dormancy.h"
#include "core/budget/line.h"
#include "core/cluster/room.h"
#include "core/records/metadata.h"
#include "core/steps/verdicts.h"
#include "core/sums.h"
#include "core/windows/promise.h"
#include "core/windows/window.h"
#include "unit/core/churn.h"

namespace sluice::test {
namespace {

void ExpectSumsAgree(const core::State& state) {
  std::set<Generation> line;
  core::EvictableSteps evictable;
  std::uint64_t promised = 0;
  std::uint64_t promised_metadata = 0;
  std::map<NodeId, std::uint64_t> placed;
  std::map<NodeId, std::uint64_t> resident;
  for (const auto& [generation, staged] : state.steps) {
    EXPECT_GE(staged.metadata.own, core::MetadataOf(staged));
    const auto& live = state.streams.at(staged.stream).steps.live;
    const auto first_waiting = std::ranges::find_if(
        live, [&](const auto& entry) { return !state.steps.at(entry.second).room.reservation; });
    if (first_waiting != live.end() && first_waiting->second == generation &&
        !core::OverQueueLimit(state, staged)) {
      line.insert(generation);
    }
    if (!staged.complete() && staged.room.reservation) {
      promised += core::RoomToFill(staged, *staged.room.reservation);
      EXPECT_GE(staged.contents.stored_bytes + staged.room.promised_bytes,
                *staged.room.reservation);
    }
    if (!staged.complete()) promised_metadata += staged.metadata.promised;
    for (const auto& [node, share] : staged.storage.shares) {
      resident[node] += share.resident();
      evictable.Note(generation, {}, share);
    }
    for (const core::PlacementView placement : staged.contents.placements) {
      for (std::size_t index = 0; index < placement.nodes.size(); ++index) {
        placed[placement.nodes[index]] += StoredBytes(placement.Length(index));
      }
    }
  }
  EXPECT_EQ(state.line.value, line);
  EXPECT_TRUE(state.evictable.value == evictable);
  core::State afresh;
  for (core::Stream stream : std::views::values(state.streams)) {
    stream.room.counted = {};
    core::CountWindow(afresh, stream);
  }
  EXPECT_EQ(state.windows.value, afresh.windows.value);
  EXPECT_EQ(state.promised_bytes, promised);
  EXPECT_EQ(state.promised_metadata, promised_metadata);
  for (const core::Node& node : state.nodes) {
    EXPECT_EQ(node.stored_bytes, placed[node.info.id]);
    EXPECT_EQ(node.resident_bytes, resident[node.info.id]);
  }
}

void ExpectWritersCounted(const core::Stream& stream) {
  std::map<core::Attachment, std::uint32_t> writers;
  core::Leases afresh;
  for (const auto& [rank, writer] : stream.writers.leases.All()) {
    ++writers[writer.state];
    afresh.Set(rank, writer);
  }
  EXPECT_EQ(stream.writers.leases.metadata_bytes, afresh.metadata_bytes);
  core::Leases fenced;
  for (const auto& [rank, earlier] : stream.writers.fenced.All()) fenced.Set(rank, earlier);
  EXPECT_EQ(stream.writers.fenced.metadata_bytes, fenced.metadata_bytes);
  EXPECT_TRUE(std::ranges::includes(stream.writers.lost, stream.writers.missed));
  EXPECT_EQ(stream.writers.attached, writers[core::Attachment::kAttached]);
  EXPECT_EQ(stream.writers.closed, writers[core::Attachment::kClosed]);
}

TEST(Bookkeeping, AgreesWithARecountAndReturnsToZero) {
  for (std::uint64_t seed = 0; seed < 50 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Churn churn(seed);
    Rig& rig = churn.rig();
    rig.on_applied = [&](const auto&...) {
      ExpectSumsAgree(rig.state());
      ExpectWritersCounted(rig.StreamOf("ocean"));
    };
    churn.Run(500);
    for (const char* stream : {"ocean", "ice"}) rig.Apply(stream, core::Rewind{0, Token{~seed}});
    EXPECT_TRUE(rig.state().box_lists.empty() && rig.state().declarations.empty());
    EXPECT_TRUE(rig.state().tilings.empty());
    EXPECT_EQ(rig.state().metadata_bytes, rig.state().stream_metadata_bytes);
  }
}

TEST(Bookkeeping, ARecountNoticesASumThatHasDrifted) {
  using core::State;
  Rig rig;
  rig.Apply("sst", DeclareOf(0, StepOf(100)));
  EXPECT_EQ(core::WrongSums(rig.state()), "");
  const std::vector<std::uint64_t State::*> sums{
      &State::metadata_bytes,    &State::stream_metadata_bytes, &State::settled_metadata,
      &State::page_bytes,        &State::index_bytes,           &State::promised_bytes,
      &State::promised_metadata, &State::backlog_loan_bytes};
  for (const auto sum : sums) {
    State drifted = rig.state();
    ++(drifted.*sum);
    EXPECT_NE(core::WrongSums(drifted), "");
  }
  State drifted = rig.state();
  ++drifted.nodes[1].resident_bytes;
  EXPECT_EQ(core::WrongSums(drifted), "A node's resident_bytes is 1, not 0. ");
}

TEST(Bookkeeping, AnUnpinIsCountedAtOnce) {
  Rig rig;
  rig.Apply("sst", DeclareOf(0, StepOf(100)));
  const std::uint64_t before = rig.state().metadata_bytes;
  rig.Apply("sst", core::Unpin{{0, {"analysis", 0}, Token{1}}});
  EXPECT_GT(rig.state().metadata_bytes, before);
}

TEST(Bookkeeping, SealsTakeOnlyRoomThatTheirDeclarationWasGiven) {
  constexpr Rank kRanks = 1000;
  Rig rig({.ledger_bytes = 4 * kMiB});
  std::size_t streams = 0;
  while (!rig.Apply(std::to_string(streams), DeclareOf(0, StepOf(100, kRanks))).error) ++streams;
  ASSERT_GT(streams, 1);
  for (std::size_t stream = 0; stream < streams; ++stream) {
    const std::string name = std::to_string(stream);
    ASSERT_FALSE(rig.Apply(name, rig.Store(name, {0, kRanks - 1})).error);
  }
  EXPECT_LE(rig.state().metadata_bytes, core::MetadataBudget(rig.state()));
}

class ManyStreams : public testing::Test {
 protected:
  std::optional<Error> Attach(const std::string& stream) {
    const core::SetWriter open{0, Token{1}, SessionId{1}, {}, "", rig_.state().index};
    return rig_.Apply(stream, open).error;
  }

  void UseAndClose(const std::string& stream) {
    ASSERT_FALSE(Attach(stream));
    rig_.Apply(stream, DeclareOf(0, StepOf(100)));
    ASSERT_FALSE(rig_.Apply(stream, rig_.Store(stream, {0, 0, 0, 100})).error);
    rig_.Apply(stream, core::Release{0, {"analysis", 0}});
    rig_.Apply(stream, core::CloseStream{rig_.state().index});
  }

  // Dormant or not.
  [[nodiscard]] core::Stream StreamOf(const std::string& name) const {
    const core::Stream* stream = rig_.state().FindStream(name);
    return stream != nullptr ? *stream : core::Recall(rig_.state(), name);
  }

  Rig rig_{{.ledger_bytes = 6 * kMiB, .lends = true}};
};

TEST_F(ManyStreams, FinishedOnesGoDormantAndNoOthers) {
  ASSERT_FALSE(Attach("computing"));
  rig_.Apply("unread", DeclareOf(0, StepOf(100)));
  rig_.Apply("unread", core::CloseStream{rig_.state().index});
  for (std::size_t run = 0; run <= core::kMaxStreams; ++run) {
    const std::string name = fmt::format("run{}", run);
    ASSERT_FALSE(rig_.Apply(name, core::Rewind{0, Token{run + 1}}).error);
    ASSERT_NO_FATAL_FAILURE(UseAndClose(name));
    ASSERT_LT(rig_.state().metadata_bytes, core::MetadataBudget(rig_.state()));
  }
  EXPECT_NE(rig_.state().FindStream(fmt::format("run{}", core::kMaxStreams)), nullptr);
  for (std::size_t run = 0; run <= core::kMaxStreams; ++run) {
    const core::Stream stream = StreamOf(fmt::format("run{}", run));
    ASSERT_TRUE(stream.closed() && stream.history.freed.Has(0) && stream.epochs.attempt == 1)
        << run;
  }
  EXPECT_EQ(rig_.StreamOf("computing").writers.leases.size(), 1);
  EXPECT_NE(rig_.Find("unread", 0), nullptr);
}

TEST_F(ManyStreams, PastTheLimitNewNamesAreRefusedUntilAnOperatorForgetsTheOld) {
  const std::int64_t room = core::TotalRoom(rig_.state());
  std::size_t runs = 0;
  for (; !Attach(std::to_string(runs)); ++runs) UseAndClose(std::to_string(runs));
  EXPECT_GT(runs, 20'000);
  const Error refusal = Attach("new").value_or(Error{});
  EXPECT_EQ(refusal.code, Code::kTooLarge);
  EXPECT_NE(refusal.message.find("sluice forget"), std::string::npos);
  EXPECT_LT(rig_.state().metadata_bytes, core::MetadataBudget(rig_.state()) / 2);
  EXPECT_LT(core::TotalRoom(rig_.state()), room);
  EXPECT_GT(core::TotalRoom(rig_.state()), room / 7 * 6);

  EXPECT_EQ(rig_.Apply("0", DeclareOf(0, StepOf(100))).error.value_or(Error{}).code,
            Code::kAlreadyFreed);
  EXPECT_FALSE(rig_.Apply("1", DeclareOf(1, StepOf(100))).error);

  const core::ForgetStreams forget{rig_.state().index};
  rig_.Apply(forget);
  EXPECT_EQ(core::TotalRoom(rig_.state()), room);
  EXPECT_TRUE(StreamOf("2").Unused());
  // Its look may have come before that command in their entry, and shown the name's old life.
  EXPECT_EQ(Attach("new0").value_or(Error{}).code, Code::kUnavailable);
  for (std::size_t run = 0; run < 1000; ++run) UseAndClose(fmt::format("new{}", run));
  ASSERT_EQ(rig_.state().FindStream("new0"), nullptr);
  rig_.Apply(forget);  // A late copy.
  EXPECT_TRUE(StreamOf("new0").history.freed.Has(0));
}

TEST_F(ManyStreams, NewNamesWaitWhileStepsHoldTheMemoryThatTheyWouldBorrow) {
  for (const core::Node& node : rig_.state().nodes) {
    const core::RepairLoad load{.unspilled_bytes = node.info.memory_bytes - 260 * kKiB};
    rig_.Apply(core::ReportRepair{rig_.ReceiptOf(node.info.id), load});
  }
  std::size_t runs = 0;
  for (; !Attach(std::to_string(runs)); ++runs) UseAndClose(std::to_string(runs));
  EXPECT_EQ(Attach("new").value_or(Error{}).code, Code::kBackpressure);
  for (NodeId node = 0; node < rig_.state().nodes.size(); ++node) {
    rig_.Apply(core::ReportRepair{rig_.ReceiptOf(node)});
  }
  EXPECT_FALSE(Attach("new"));
}

TEST_F(ManyStreams, ADormantOneTakesNoStepTwiceAndNoOldWriterAndOwesItsNews) {
  UseAndClose("repeated");
  UseAndClose("rewound");
  rig_.Apply("rewound", core::Rewind{0, Token{1}});
  for (std::size_t run = 0; run < 3000; ++run) UseAndClose(fmt::format("run{}", run));
  ASSERT_TRUE(!rig_.state().FindStream("repeated") && !rig_.state().FindStream("rewound"));

  EXPECT_EQ(rig_.Apply("repeated", DeclareOf(0, StepOf(100))).error.value_or(Error{}).code,
            Code::kAlreadyFreed);
  EXPECT_TRUE(rig_.StreamOf("repeated").closed());
  EXPECT_EQ(rig_.Apply("rewound", core::Sync{}).epoch, 1);
  EXPECT_EQ(rig_.Apply("rewound", core::Resume{{"analysis", 0}}).epoch, 0);
  const core::StreamCommand old_put{"rewound", 0, DeclareOf(0, StepOf(100))};
  EXPECT_EQ(rig_.Apply(old_put).error.value_or(Error{}).code, Code::kRewound);
}

TEST_F(ManyStreams, OneThatIsRewoundWithoutEndTakesBoundedRoom) {
  for (std::uint64_t rewind = 1; rewind <= 5000; ++rewind) {
    ASSERT_FALSE(rig_.Apply("ocean", core::Rewind{rewind, Token{rewind}}).error);
  }
  EXPECT_LT(rig_.state().metadata_bytes, 64 * kKiB);
  EXPECT_EQ(core::CheckEpoch("ocean", StreamOf("ocean"), 0).error().step, 1);
  EXPECT_EQ(core::CheckEpoch("ocean", StreamOf("ocean"), 4990).error().step, 4991);
}

// Its producers are about to restart, and may repeat the step.
class DesertedStream : public ManyStreams, public testing::WithParamInterface<Rank> {};

TEST_P(DesertedStream, OutlivesAFullLedger) {
  const Rank ranks = GetParam();
  for (Rank rank = 0; rank < ranks; ++rank) {
    ASSERT_FALSE(rig_.Apply("ocean", core::SetWriter{rank, Token{1}, SessionId{1}}).error);
  }
  rig_.Apply("ocean", DeclareOf(0, StepOf(100)));
  ASSERT_FALSE(rig_.Apply("ocean", rig_.Store("ocean", {0, 0, 0, 100})).error);
  rig_.Apply("ocean", core::Release{0, {"analysis", 0}});
  for (Rank rank = 0; rank < ranks; ++rank) {
    rig_.Apply("ocean", core::SetLost{rank, Token{1}, true});
  }
  std::size_t others = 0;
  while (!rig_.Apply(std::to_string(others), DeclareOf(0, StepOf(100, 1000))).error) ++others;

  const core::Stream ocean = StreamOf("ocean");
  EXPECT_LT(rig_.StreamOf("ocean").metadata_bytes, core::MetadataBudget(rig_.state()) / 8);
  EXPECT_EQ(rig_.Apply("ocean", DeclareOf(0, StepOf(100))).error.value_or(Error{}).code,
            Code::kAlreadyFreed);
  EXPECT_EQ(core::StepToRead(rig_.state(), "ocean", ocean, 1, {"analysis", 0}).error().code,
            Code::kProducerLost);
  ExpectSumsAgree(rig_.state());
  ExpectWritersCounted(ocean);
}
INSTANTIATE_TEST_SUITE_P(OfRanks, DesertedStream, testing::Values(1, 2000));

TEST_F(ManyStreams, OneWhoseProducerKeepsDyingOutlivesAFullLedger) {
  UseAndClose("ocean");
  rig_.Apply("ocean", DeclareOf(1, StepOf(100)));
  rig_.Apply("ocean", core::Abort{1});
  const std::uint64_t share = core::MetadataBudget(rig_.state()) / 8;
  for (Rank rank = 0; rig_.StreamOf("ocean").metadata_bytes <= share; ++rank) {
    const LogIndex now = rig_.state().index;
    rig_.Apply("ocean", core::SetWriter{rank, Token{now}, SessionId{1}, core::Attachment::kAttached,
                                        "", now});
    rig_.Apply("ocean", core::SetLost{rank, Token{now}, true});
  }
  std::size_t others = 0;
  while (!rig_.Apply(std::to_string(others), DeclareOf(0, StepOf(100, 1000))).error) ++others;

  EXPECT_TRUE(StreamOf("ocean").history.freed.Has(0));
}

TEST_F(ManyStreams, FinishedOnesMakeWayForAStep) {
  for (std::size_t run = 0; run < 400; ++run) UseAndClose(fmt::format("run{}", run));
  std::size_t others = 0;
  while (!rig_.Apply(std::to_string(others), DeclareOf(0, StepOf(100, 1000))).error) ++others;
  std::uint64_t finished_bytes = 0;
  for (const auto& [at, name] : rig_.state().finished_streams) {
    finished_bytes += rig_.StreamOf(name).metadata_bytes;
  }
  EXPECT_LE(finished_bytes, core::MetadataBudget(rig_.state()) / 8);
  EXPECT_EQ(rig_.state().FindStream("run0"), nullptr);
  EXPECT_TRUE(StreamOf("run0").closed() && StreamOf("run399").closed());
}

TEST_F(ManyStreams, InUseAreRefusedPastTheBudgetUntilSomeClose) {
  std::size_t opened = 0;
  while (!Attach(std::to_string(opened))) ++opened;
  EXPECT_EQ(Attach("more").value_or(Error{}).code, Code::kTooLarge);
  EXPECT_LT(rig_.state().metadata_bytes, core::MetadataBudget(rig_.state()) + 4 * kKiB);
  for (std::size_t stream = 0; stream < 100; ++stream) {
    rig_.Apply(std::to_string(stream), core::CloseStream{rig_.state().index});
  }
  EXPECT_FALSE(Attach("more"));
}

TEST(Bookkeeping, StepsAtTheirQueueLimitsStayOutOfLineUntilARelease) {
  Rig rig;
  Declaration declaration = StepOf(100);
  declaration.queue_limit = 1;
  for (std::size_t stream = 0; stream < 1000; ++stream) {
    const std::string name = std::to_string(stream);
    for (const Step step : {0, 1})
      ASSERT_FALSE(rig.Apply(name, DeclareOf(step, declaration)).error);
    ASSERT_FALSE(rig.Apply(name, rig.Store(name, {0, 0, 0, 100})).error);
  }
  EXPECT_TRUE(rig.state().line->empty());
  EXPECT_FALSE(rig.Find("7", 1)->room.reservation);
  rig.Apply("7", core::Release{0, {"analysis", 0}});
  EXPECT_TRUE(rig.Find("7", 1)->room.reservation);
  EXPECT_FALSE(rig.Find("8", 1)->room.reservation);
}

TEST(StreamLimit, AsManyStreamsAsItAllowsAreAllAdmitted) {
  Rig rig({.ledger_bytes = kGiB});
  const Declaration declaration = StepOf(100);
  for (std::size_t stream = 0; stream < core::kMaxStreams; ++stream) {
    ASSERT_FALSE(rig.Apply(std::to_string(stream), DeclareOf(0, declaration)).error);
  }
  EXPECT_TRUE(rig.state().line->empty());
  EXPECT_EQ(rig.Apply("more", DeclareOf(0, declaration)).error.value_or(Error{}).code,
            Code::kTooLarge);
}

}  // namespace
}  // namespace sluice::test
