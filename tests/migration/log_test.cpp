// Logs of disorderly use, which earlier releases applied. See journal/trials/record_logs*.cpp.
#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>

#include "core/budget/dormancy.h"
#include "core/catalogs/contents.h"
#include "core/recovery/withheld_steps.h"
#include "core/steps/plans.h"
#include "core/steps/verdicts.h"
#include "core/streams/holders.h"
#include "core/sums.h"
#include "ledger3/core/ledger.h"
#include "ledger3/core/streams/streams.h"
#include "ledger3/migration/migration.h"
#include "ledger3/migration/v1/rules.h"
#include "ledger3/migration/v2/core/ledger.h"
#include "ledger3/migration/v2/core/streams/streams.h"
#include "ledger4/core/budget/dormancy.h"
#include "ledger4/core/catalogs/contents.h"
#include "ledger4/migration/migration.h"
#include "ledger4/migration/structure.h"
#include "ledger5/core/budget/dormancy.h"
#include "ledger5/core/catalogs/contents.h"
#include "ledger5/migration/migration.h"
#include "ledger5/migration/structure.h"
#include "ledger6/core/budget/dormancy.h"
#include "ledger6/core/catalogs/contents.h"
#include "ledger6/migration/migration.h"
#include "ledger6/migration/structure.h"
#include "migration/migration.h"
#include "migration/stored.h"
#include "migration/structure.h"
#include "protocol/declaration.h"
#include "support/results.h"

namespace sluice::test {
namespace {

namespace ledger3 = sluice_ledger3;
namespace ledger4 = sluice_ledger4;
namespace ledger5 = sluice_ledger5;
namespace ledger6 = sluice_ledger6;
namespace v1 = ledger3::migration::v1;
namespace v2 = ledger3::migration::v2;

template <class T>
void ExpectSame(const T& is, const auto& was) {
  EXPECT_EQ(Encode(is), Encode(migration::OldValue(was).As<T>()));
}

// Only the next ledger knows which of an earlier one's fields are not saved.
template <class Was>
void ExpectSamePlacements(const core::Placements& is, const Was& was) {
  if constexpr (std::is_same_v<Was, ledger6::core::Placements>) {
    ExpectSame(is, was);
  } else if constexpr (std::is_same_v<Was, ledger5::core::Placements>) {
    ExpectSame(is, ledger6::migration::OldValue(was).As<ledger6::core::Placements>());
  } else if constexpr (std::is_same_v<Was, ledger4::core::Placements>) {
    ExpectSamePlacements(is, ledger5::migration::OldValue(was).As<ledger5::core::Placements>());
  } else {
    ExpectSamePlacements(is, ledger4::migration::OldValue(was).As<ledger4::core::Placements>());
  }
}

struct Log {
  Bytes snapshot;
  std::vector<std::pair<Bytes, std::uint32_t>> entries;  // With the next snapshot's checksum.
};

std::vector<Log> Logs(int version) {
  const std::string name = fmt::format("logs-{}", version);
  const ScratchFolder folder;
  Unpack(name + ".tar.xz", folder / "");
  std::ifstream file(folder / name, std::ios::binary);
  const std::string bytes(std::istreambuf_iterator<char>(file), {});
  return Must(Decode<std::vector<Log>>(std::as_bytes(std::span(bytes))));
}

std::vector<std::string> NamesInLogs() {
  std::vector<std::string> names{
      "ocean", "ice", "a-stream-with-a-long-name", "shared", "backlog", "runs", "grown", "grids"};
  for (int brief = 0; brief < 60; ++brief) names.push_back(fmt::format("brief-{}", brief));
  return names;
}

void ExpectSameStep(const core::StagedStep& staged, const v1::Buffer& old) {
  EXPECT_EQ(std::tie(staged.stream, staged.step, staged.epoch, staged.room.reservation,
                     staged.fill.expired),
            std::tie(old.stream, old.step, old.epoch, old.reservation, old.expired));
  EXPECT_EQ(staged.sealed.members, old.sealed.members);
  EXPECT_EQ(staged.contents.written_bytes, old.written_bytes);
  ExpectSame(staged.storage.shares, old.shares);
  ExpectSame(staged.holders.groups, old.groups);

  core::Layout whole;
  core::Append(whole, 0, 1, {{0}, staged.declaration().arrays[0].shape});
  const core::Plan plan = core::PlanFor(staged, whole);
  ASSERT_EQ(plan.puts.size(), old.puts.size());
  for (const Placement& put : plan.puts) {
    const std::uint64_t first =
        old.placed[old.lookups->by_id.at(ledger3::PutId(put.put))].first_node;
    EXPECT_TRUE(std::ranges::equal(put.nodes,
                                   std::span(old.fragment_nodes).subspan(first, put.nodes.size())));
  }
}

void ExpectSameGroups(const core::StagedStep& is, const ledger3::core::Buffer& was) {
  std::vector<core::GroupProgress> groups = is.holders.groups;
  std::uint64_t handed_to = 0;
  for (std::size_t place = 0; place < groups.size(); ++place) {
    const core::Contact contact = std::exchange(groups[place].contact, core::Contact::kNone);
    if (contact == core::Contact::kHanded) handed_to |= std::uint64_t{1} << place;
  }
  EXPECT_EQ(handed_to, was.handed_to);
  ExpectSame(groups, was.groups);
}

void ExpectSameGroup(const core::Group& group, const v2::Group& old) {
  EXPECT_EQ(std::tie(group.ranks, group.declared_at, group.reached),
            std::tie(old.ranks, old.declared_at, old.reached));
  ExpectSame(group.newcomers, old.newcomers);
  for (Rank rank = 0; rank < old.ranks; ++rank) {
    ExpectSame(group.behind.Find(rank), rank < old.behind.size() ? old.behind[rank] : std::nullopt);
  }
}

void ExpectSameStage(const core::FlashRecord& flash, const ledger3::core::Buffer& old) {
  EXPECT_EQ(flash.sent(), old.spill_order != 0);
  EXPECT_EQ(flash.offered(), old.OfferedForEviction());
  EXPECT_EQ(flash.was_whole(), old.reached_flash && flash.sent());
  EXPECT_EQ(flash.needs_left_copies(), old.needs_left_copies);
  for (const auto& [node, share] : old.shares) {
    EXPECT_EQ(flash.PartOf(node) == core::PartOnFlash::kSynced,
              flash.sent() && share.spilled == share.bytes && !old.unsynced.contains(node));
  }
}

// The conversion adds only each group's size, which version 6 had.
void ExpectSameNews(auto groups, const auto& was) {
  for (auto& [name, group] : groups) {
    if constexpr (requires { was.begin()->second.size; }) continue;
    const std::uint32_t size = std::exchange(group.size, core::GroupSizes::kNone);
    EXPECT_TRUE(size <= group.ranks || size == core::GroupSizes::kSeveral) << name;
  }
  ExpectSame(groups, was);
}

// Releases that were made in another size are void, and all others stand.
void ExpectSameHolders(const core::StepHolders& is, const auto& was) {
  auto groups = migration::OldValue(was.groups).template As<std::vector<core::GroupProgress>>();
  if constexpr (requires { was.released_earlier; }) {
    for (const auto& [place, earlier] : was.released_earlier) {
      if (!earlier.in_other_size || !core::StillHolds(groups[place])) continue;
      for (const Rank rank : earlier.in_other_size->Members()) groups[place].released.Erase(rank);
    }
  }
  EXPECT_EQ(Encode(is.groups), Encode(groups));
}

class EarlierLog : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(OfVersion, EarlierLog, testing::Values(1, 2, 3, 4, 5, 6));

TEST_P(EarlierLog, GivesTheReleasesStateAfterEveryEntry) {
  for (const Log& log : Logs(GetParam())) {
    core::Ledger ledger(migration::Open);
    ASSERT_TRUE(Must(ledger.Restore(log.snapshot)));
    for (const auto& [entry, checksum] : log.entries) {
      ledger.ApplyEntry(entry, {});
      ASSERT_EQ(static_cast<std::uint32_t>(ChecksumOf(ledger.Snapshot())), checksum)
          << "at entry " << ledger.state().index;
    }
  }
}

TEST_P(EarlierLog, KeepsItsNodesUpToDateBeforeItIsConverted) {
  for (const Log& log : Logs(GetParam())) {
    core::Ledger ledger(migration::Open);
    ASSERT_TRUE(Must(ledger.Restore(log.snapshot)));
    for (const auto& [entry, checksum] : log.entries) ledger.ApplyEntry(entry, {});
    const core::Overview before = ledger.state();
    ledger.EndMigration();
    const core::State& after = ledger.state();
    EXPECT_EQ(std::tie(before.index, before.on_disk, before.era, before.map_version),
              std::tie(after.index, after.on_disk, after.era, after.map_version));
    EXPECT_TRUE(GetParam() < 3 || Encode(before.reigns) == Encode(after.reigns));
    EXPECT_TRUE(std::ranges::equal(before.nodes, after.nodes, [](const auto& a, const auto& b) {
      return a.state() == b.state() && Encode(a.info) == Encode(b.info);
    }));
  }
}

// The old records' namespace has the functions that are called on them.
template <class OldLedger>
void ExpectConvertedWhole(int version, const auto& old_migration) {
  std::size_t steps = 0;
  std::size_t catalogs_away = 0;
  std::size_t subscribers = 0;
  std::size_t quotas = 0;
  std::size_t dormant = 0;
  for (const Log& log : Logs(version)) {
    OldLedger old;
    core::Ledger ledger(migration::Open);
    ASSERT_TRUE(old.Restore(log.snapshot).value() && Must(ledger.Restore(log.snapshot)));
    for (const auto& [entry, checksum] : log.entries) {
      old.ApplyEntry(entry, {});
      ledger.ApplyEntry(entry, {});
    }
    core::Ledger converted(migration::Open);
    ASSERT_TRUE(Must(converted.Restore(old.Snapshot())));
    // The entry may admit a step, for whose records a finished stream then goes dormant.
    const auto streams_before_entry = converted.state().streams;
    // It may also skip an unwritten stream's last lagging step, which earlier releases kept.
    const auto steps_before_entry = converted.state().steps;
    for (core::Ledger* replica : {&ledger, &converted}) replica->ApplyEntry(core::EntryOf({}), {});
    EXPECT_EQ(ledger.Snapshot(), converted.Snapshot());
    EXPECT_TRUE(Must(core::Ledger().Restore(ledger.Snapshot())));
    EXPECT_FALSE(OldLedger(old_migration).Restore(ledger.Snapshot()));

    const core::State& state = ledger.state();
    EXPECT_EQ(core::WrongSums(state), "");
    ExpectSame(state.quotas, old.state().quotas);
    quotas += state.quotas.size();
    ASSERT_EQ(steps_before_entry.size(), old.state().steps.size());
    EXPECT_LE(state.steps.size(), steps_before_entry.size());
    for (const auto& [generation, was] : old.state().steps) {
      const bool stays = state.steps.contains(Generation(generation));
      const core::StagedStep& is =
          (stays ? state.steps : steps_before_entry).at(Generation(generation));
      const core::Stream& stream = streams_before_entry.at(is.stream);
      EXPECT_TRUE(stays || (core::OnlyLags(is) && (stream.closed() || !stream.HasLiveWriter())));
      EXPECT_EQ(std::tie(is.stream, is.step, is.epoch, is.contents.written_bytes),
                std::tie(was.stream, was.step, was.epoch, was.contents.written_bytes));
      ExpectSame(is.sealed, was.sealed);
      ExpectSamePlacements(is.contents.placements, was.contents.placements);
      ExpectSameHolders(is.holders, was.holders);
      // A page that is made again must fit those that the release wrote.
      if (is.catalog.present()) {
        EXPECT_EQ(core::EncodeCatalog(is), EncodeCatalog(was));
      } else {
        ++catalogs_away;
      }
    }
    steps += state.steps.size();

    for (const std::string& name : NamesInLogs()) {
      const auto* const in_use = old.state().FindStream(name);
      const auto was = in_use != nullptr ? *in_use : Recall(old.state(), name);
      const bool has_skipped = std::ranges::any_of(steps_before_entry, [&](const auto& step) {
        return step.second.stream == name && !state.steps.contains(step.first);
      });
      const core::Stream* const kept =
          has_skipped ? &streams_before_entry.at(name) : state.FindStream(name);
      const core::Stream is = kept != nullptr ? *kept : core::Recall(state, name);
      EXPECT_EQ(std::pair(is.epoch(), is.closed()), std::pair(was.epoch(), was.closed())) << name;
      ExpectSame(is.history.freed, was.history.freed);
      const bool went_dormant = in_use != nullptr && kept == nullptr;
      ExpectSameNews((went_dormant ? streams_before_entry.at(name) : is).news.groups,
                     was.news.groups);
      if (went_dormant) {
        auto groups = streams_before_entry.at(name).news.groups;
        for (auto& [named, group] : groups) group.declared_at = 0;
        EXPECT_EQ(Encode(is.news.groups), Encode(groups)) << name;
      }
      ExpectSame(is.subscriptions.groups, was.subscriptions.groups);
      subscribers += is.subscriptions.groups.size();
      dormant += state.dormant.Find(name) != nullptr ? 1 : 0;
    }
  }
  EXPECT_GT(steps, 50);
  EXPECT_GT(catalogs_away, 0);
  EXPECT_GT(subscribers, 0);
  EXPECT_GT(quotas, 0);
  EXPECT_GT(dormant, 0);
}

TEST(Version4Log, IsConvertedWithEveryStepAndStreamAtTheFirstNewEntry) {
  ExpectConvertedWhole<ledger4::core::Ledger>(4, ledger4::migration::Open);
}

TEST(Version5Log, IsConvertedWithEveryStepAndStreamAtTheFirstNewEntry) {
  ExpectConvertedWhole<ledger5::core::Ledger>(5, ledger5::migration::Open);
}

TEST(Version6Log, IsConvertedWithEveryStepAndStreamAtTheFirstNewEntry) {
  ExpectConvertedWhole<ledger6::core::Ledger>(6, ledger6::migration::Open);
}

TEST(Version3Log, PassesNoLaterEntryToTheSealedRules) {
  core::Ledger ledger(migration::Open);
  ASSERT_TRUE(Must(ledger.Restore(Logs(3).front().snapshot)));
  EXPECT_DEATH(ledger.ApplyEntry(Encode(std::vector<Bytes>{{std::byte{99}}}), {}), "has format 99");
}

TEST(Version3Log, IsConvertedWithEveryStepAndStreamAtTheFirstNewEntry) {
  namespace v3 = ledger3::core;
  std::size_t steps = 0;
  std::size_t on_flash = 0;
  std::size_t withheld = 0;
  std::size_t dormant = 0;
  for (const Log& log : Logs(3)) {
    v3::Ledger old;
    core::Ledger ledger(migration::Open);
    ASSERT_TRUE(old.Restore(log.snapshot).value() && Must(ledger.Restore(log.snapshot)));
    for (const auto& [entry, checksum] : log.entries) {
      old.ApplyEntry(entry, {});
      ledger.ApplyEntry(entry, {});
    }
    core::Ledger converted(migration::Open);
    ASSERT_TRUE(Must(converted.Restore(old.Snapshot())));
    for (core::Ledger* replica : {&ledger, &converted}) replica->ApplyEntry(core::EntryOf({}), {});
    EXPECT_EQ(ledger.Snapshot(), converted.Snapshot());
    EXPECT_TRUE(Must(core::Ledger().Restore(ledger.Snapshot())));
    EXPECT_FALSE(v3::Ledger(ledger3::migration::Open).Restore(ledger.Snapshot()));

    EXPECT_EQ(core::WrongSums(ledger.state()), "");
    // In that entry today's rules may admit a step that waited, and evict others for it.
    core::Ledger untouched(migration::Open);
    ASSERT_TRUE(Must(untouched.Restore(old.Snapshot())));
    const core::State& state = untouched.state();
    EXPECT_EQ(ledger.state().steps.size(), state.steps.size());
    const std::size_t withheld_before = withheld;
    for (const auto& [generation, was] : old.state().buffers) {
      if (old.state().FindStream(was.stream)->withheld_at != 0) {
        ++withheld;
        EXPECT_TRUE(state.kept_files && Generation(generation) <= state.kept_files->through);
        EXPECT_TRUE(FailsWith(core::CheckServed(state, was.stream), Code::kUnavailable));
        // Once they are given up.
        const auto read =
            core::StepToRead(state, was.stream, *state.FindStream(was.stream), was.step, {});
        EXPECT_TRUE(FailsWith(read, Code::kDataLost));
        continue;
      }
      const core::StagedStep& is = state.steps.at(Generation(generation));
      EXPECT_EQ(
          std::tie(is.stream, is.step, is.epoch, is.contents.written_bytes, is.sealed.members),
          std::tie(was.stream, was.step, was.epoch, was.written_bytes, was.sealed.members));
      EXPECT_EQ(core::DigestOfDeclaration(is.declaration()), is.declared);
      ExpectSamePlacements(is.contents.placements, was.placements);
      ExpectSameGroups(is, was);
      ExpectSameStage(is.flash, was);
      const core::StagedStep& after = ledger.state().steps.at(Generation(generation));
      EXPECT_EQ(std::tie(after.stream, after.step, after.epoch, after.contents.written_bytes,
                         after.sealed.members),
                std::tie(was.stream, was.step, was.epoch, was.written_bytes, was.sealed.members));
      ExpectSamePlacements(after.contents.placements, was.placements);
      ExpectSameGroups(after, was);
      EXPECT_EQ(after.flash.sent(), is.flash.sent());
      on_flash += is.flash.sent() ? 1 : 0;
    }
    EXPECT_EQ(state.steps.size() + withheld - withheld_before, old.state().buffers.size());
    steps += state.steps.size();

    for (const std::string& name : NamesInLogs()) {
      const auto* const in_use = old.state().FindStream(name);
      const auto was = in_use != nullptr ? *in_use : v3::Recall(old.state(), name);
      const core::Stream* const awake = ledger.state().FindStream(name);
      const core::Stream after = awake != nullptr ? *awake : core::Recall(ledger.state(), name);
      EXPECT_EQ(after.epoch(), was.epoch()) << name;
      EXPECT_EQ(after.news.groups.size(), was.groups.size()) << name;
      const core::Stream* const kept = state.FindStream(name);
      const core::Stream is = kept != nullptr ? *kept : core::Recall(state, name);
      EXPECT_EQ(std::pair(is.epoch(), is.closed()), std::pair(was.epoch(), was.closed())) << name;
      ExpectSame(is.history.freed, was.freed);
      ExpectSameNews(is.news.groups, was.groups);
      dormant += state.dormant.Find(name) != nullptr ? 1 : 0;
    }
  }
  EXPECT_GT(steps, 50);
  EXPECT_GT(on_flash, 0);
  EXPECT_GT(withheld, 0);
  EXPECT_GT(dormant, 50);
}

TEST(Version2Log, IsConvertedWithEveryStepAndStreamAtTheFirstNewEntry) {
  std::size_t steps = 0;
  std::size_t behind = 0;
  std::size_t dormant_behind = 0;
  for (const Log& log : Logs(2)) {
    v2::Ledger old;
    core::Ledger ledger(migration::Open);
    ASSERT_TRUE(old.Restore(log.snapshot).value() && Must(ledger.Restore(log.snapshot)));
    for (const auto& [entry, checksum] : log.entries) {
      old.ApplyEntry(entry, {});
      ledger.ApplyEntry(entry, {});
    }
    // One replica followed the log, and the other had a snapshot of its end.
    core::Ledger converted(migration::Open);
    ASSERT_TRUE(Must(converted.Restore(old.Snapshot())));
    const auto streams_before_entry = converted.state().streams;
    for (core::Ledger* replica : {&ledger, &converted}) replica->ApplyEntry(core::EntryOf({}), {});
    EXPECT_EQ(ledger.Snapshot(), converted.Snapshot());
    EXPECT_TRUE(Must(core::Ledger().Restore(ledger.Snapshot())));

    const core::State& state = ledger.state();
    EXPECT_EQ(core::WrongSums(state), "");
    ASSERT_EQ(state.steps.size(), old.state().buffers.size());
    for (const auto& [generation, was] : old.state().buffers) {
      const core::StagedStep& is = state.steps.at(Generation(generation));
      EXPECT_EQ(std::tie(is.stream, is.step, is.epoch, is.contents.written_bytes, is.storage.lost,
                         is.sealed.members),
                std::tie(was.stream, was.step, was.epoch, was.written_bytes, was.lost,
                         was.sealed.members));
      ExpectSamePlacements(is.contents.placements, was.placements);
      ExpectSame(is.holders.groups, was.groups);
    }
    steps += state.steps.size();

    for (const std::string& name : NamesInLogs()) {
      const auto* const in_use = old.state().FindStream(name);
      const auto was = in_use != nullptr ? *in_use : v2::Recall(old.state(), name);
      const core::Stream* const kept = state.FindStream(name);
      const core::Stream is = kept != nullptr ? *kept : core::Recall(state, name);
      EXPECT_EQ(is.epoch(), was.epoch()) << name;
      EXPECT_EQ(is.history.freed.intervals, was.freed.intervals) << name;
      ASSERT_EQ(is.news.groups.size(), was.groups.size()) << name;
      for (const auto& [named, group] : was.groups) {
        core::Group noted = is.news.groups.at(named);
        // A stream that the entry has made dormant forgets when its groups were declared.
        if (in_use != nullptr && kept == nullptr) {
          noted.declared_at = streams_before_entry.at(name).news.groups.at(named).declared_at;
        }
        ExpectSameGroup(noted, group);
        (kept != nullptr ? behind : dormant_behind) += group.ranks_behind;
      }
    }
  }
  EXPECT_GT(behind, 0);
  EXPECT_GT(dormant_behind, 0);
  EXPECT_GT(steps, 50);
}

TEST(Version1Log, IsConvertedWithEveryStepAtTheFirstNewEntry) {
  std::size_t steps = 0;
  std::size_t freed = 0;
  for (const Log& log : Logs(1)) {
    auto old = ledger3::Decode<v1::State>(ByteView(log.snapshot).subspan(1)).value();
    v1::RebuildLookups(old);
    core::Ledger ledger(migration::Open);
    ASSERT_TRUE(Must(ledger.Restore(log.snapshot)));
    for (const auto& [entry, checksum] : log.entries) {
      ledger.ApplyEntry(entry, {});
      v1::ApplyEntry(old, entry);
    }
    core::Ledger converted(migration::Open);
    ASSERT_TRUE(Must(converted.Restore(ledger.Snapshot())));
    const core::State& state = converted.state();
    EXPECT_EQ(core::WrongSums(state), "");
    ASSERT_EQ(state.steps.size(), old.buffers.size());
    for (const auto& [generation, staged] : old.buffers) {
      ExpectSameStep(state.steps.at(Generation(generation)), staged);
    }
    for (const auto& [name, stream] : old.streams) {
      EXPECT_EQ(state.streams.at(name).epoch(), stream.epoch());
      EXPECT_EQ(state.streams.at(name).history.freed.intervals, stream.freed.intervals);
    }
    for (const auto& [generation, staged] : state.remembered) {
      EXPECT_EQ(staged.contents.puts.size(),
                old.remembered.at(ledger3::Generation(generation)).puts.size());
    }
    steps += state.steps.size();
    freed += state.remembered.size();

    // One replica followed the log, and the other had a snapshot of its end.
    for (core::Ledger* replica : {&ledger, &converted}) replica->ApplyEntry(core::EntryOf({}), {});
    EXPECT_EQ(ledger.Snapshot(), converted.Snapshot());
    EXPECT_TRUE(Must(core::Ledger().Restore(ledger.Snapshot())));
  }
  EXPECT_GT(steps, 50);
  EXPECT_GT(freed, 0);
}

}  // namespace
}  // namespace sluice::test
