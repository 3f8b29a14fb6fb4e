// The ledger's count of its own memory is a true bound, and it stays within its budget.
#include "core/records/metadata.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>
#include <array>

#include "scenarios/rig.h"
#include "sim/fakes/rng.h"
#include "support/results.h"

namespace sluice::test {
namespace {

// A way of using the ledger. Each rank owns one row of the first array.
struct Habit {
  const char* name = "";
  std::size_t streams = 1;
  Step steps = 3;
  Rank ranks = 1;
  std::uint64_t boxes = 1;  // In each put.
  std::size_t axes = 2;
  std::size_t arrays = 1;
  Rank consumers = 1;
  std::size_t name_bytes = 8;
  bool wanders = false;  // Every other step moves the boxes of one rank, and the rest those of all.
  std::uint64_t box_bytes = 1;
  std::size_t attributes = 0;  // Of each array.
  std::size_t subscribers = 0;
  bool batches = false;  // A put for each array. Otherwise only the first array is put.
  bool condenses = true;
};

void PrintTo(const Habit& habit, std::ostream* out) { *out << habit.name; }

std::string NameFor(const Habit& habit, std::size_t number) {
  return fmt::format("{:0{}}", number, habit.name_bytes);
}

Declaration DeclarationFor(const Habit& habit) {
  std::vector<std::uint64_t> shape(habit.axes, 1);
  shape[0] = habit.ranks;
  shape[1] = 3 * habit.boxes * habit.box_bytes;
  Declaration declaration{.participants = habit.ranks,
                          .consumers = {{NameFor(habit, 0), habit.consumers}}};
  for (std::size_t array = 0; array < habit.arrays; ++array) {
    declaration.arrays.push_back({NameFor(habit, array), DType::kUint8, shape});
    declaration.arrays.back().dims.assign(habit.axes, NameFor(habit, array));
    declaration.arrays.back().attributes.assign(habit.attributes, Attribute{});
    for (std::size_t number = 0; Attribute & attribute : declaration.arrays.back().attributes) {
      attribute = Attribute::Of(NameFor(habit, number++), std::vector{NameFor(habit, array)});
    }
  }
  return declaration;
}

core::Outcome PutBatch(Rig& rig, const Habit& habit, const std::string& stream, core::Commit all,
                       core::Layout layout) {
  std::vector<core::Member> members;
  for (std::uint32_t array = 0; array < habit.arrays; ++array) {
    for (core::Patch& patch : layout) patch.first_array = array;
    members.push_back({all.participant, array + 1 == habit.arrays, core::Pack(layout), all.contents,
                       array * core::BytesOf(layout)});
  }
  if (habit.condenses) members = core::Condense(std::move(members));
  core::Outcome outcome =
      rig.Apply(stream, core::CommitBatch{all.step, all.generation, std::move(all.placement),
                                          std::move(all.receipts), all.as_of, all.declared,
                                          std::move(members)});
  EXPECT_TRUE(outcome.unaccepted.empty());
  return outcome;
}

core::Outcome Put(Rig& rig, const Habit& habit, const std::string& stream, Step step, Rank rank) {
  const std::uint64_t shift = habit.wanders ? (rank == 0 ? step : step / 2) % 3 : 0;
  core::Layout layout;
  for (std::uint64_t index = 0; index < habit.boxes; ++index) {
    Box box{std::vector<std::uint64_t>(habit.axes), std::vector<std::uint64_t>(habit.axes, 1)};
    box.start[0] = rank;
    box.start[1] = 3 * index * habit.box_bytes + shift;
    box.count[1] = habit.box_bytes;
    core::Append(layout, 0, 1, box);
  }
  core::Commit commit = rig.Store(
      stream, {step, rank, 0, core::BytesOf(layout) * (habit.batches ? habit.arrays : 1)});
  if (habit.batches) return PutBatch(rig, habit, stream, std::move(commit), std::move(layout));
  commit.layout = core::Pack(layout);
  commit.placement.value().put = PutId{~static_cast<std::uint64_t>(commit.placement.value().put)};
  return rig.Apply(stream, commit);
}

void Play(Rig& rig, const Habit& habit, const std::string& stream) {
  constexpr std::uint64_t kLongId = ~std::uint64_t{0};
  const core::Declare declare = DeclareOf(0, DeclarationFor(habit));
  for (Rank rank = 0; rank < habit.ranks; ++rank) {
    rig.Apply(stream, core::SetWriter{rank, Token{kLongId}, SessionId{kLongId},
                                      core::Attachment::kAttached, NameFor(habit, rank)});
  }
  for (std::size_t group = 1; group <= habit.subscribers; ++group) {
    const Subscription terms{.arrays = {NameFor(habit, 0)}, .max_lag = group};
    ASSERT_FALSE(rig.Apply(stream, core::Subscribe{NameFor(habit, group), terms}).error);
  }
  for (Step step = 0; step < habit.steps; ++step) {
    ASSERT_FALSE(rig.Apply(stream, core::Declare{step, declare.declaration}).error);
    for (Rank rank = 0; rank < habit.ranks; ++rank) {
      ASSERT_FALSE(Put(rig, habit, stream, step, rank).error);
    }
    for (Rank rank = 0; rank < habit.consumers; ++rank) {
      const core::Consumer consumer{NameFor(habit, 0), rank};
      rig.Apply(stream, core::Pin{step, consumer, Token{kLongId}, 0, SessionId{kLongId}});
      if (step == 0) rig.Apply(stream, core::Release{step, consumer});
    }
  }
}

// The allocator counts the freed blocks in a thread's cache as in use, so that is filled first.
std::uint64_t HeapInUse() {
  for (std::size_t bytes = 24; bytes <= 1032; bytes += 16) {
    std::array<Bytes, 16> blocks;
    for (Bytes& block : blocks) block.resize(bytes);
  }
  const struct mallinfo2 info = ::mallinfo2();
  return info.uordblks + info.hblkhd;
}

using MetadataCount = testing::TestWithParam<Habit>;

TEST_P(MetadataCount, CoversTheHeapAndTheSnapshots) {
  Rig rig({.nodes = 9, .memory_bytes = kGiB << 10U, .ledger_bytes = 4 * kGiB});
  // The nodes' own records do not grow with use, and are no part of the count.
  ASSERT_EQ(rig.state().metadata_bytes, 0);
  const std::uint64_t of_nodes = Encode(rig.state().nodes).size();
  const std::uint64_t heap_at_start = HeapInUse();
  if (heap_at_start == 0) GTEST_SKIP() << "a sanitizer has replaced the allocator";
  for (std::size_t stream = 0; stream < GetParam().streams; ++stream) {
    ASSERT_NO_FATAL_FAILURE(Play(rig, GetParam(), NameFor(GetParam(), stream)));
  }
  const std::uint64_t grown = HeapInUse() - heap_at_start;

  const Bytes snapshot = rig.ledger().Snapshot();
  const std::uint64_t heap_before_restore = HeapInUse();
  core::Ledger replica;
  ASSERT_TRUE(Must(replica.Restore(snapshot)));
  const std::uint64_t heap = std::max(grown, HeapInUse() - heap_before_restore);

  const std::uint64_t real = heap + core::kSnapshotCopies * (snapshot.size() - of_nodes);
  EXPECT_GE(rig.state().metadata_bytes, real);
  EXPECT_LE(rig.state().metadata_bytes, 3 * real);
}

// Sizes just past a power of two leave containers at their emptiest.
INSTANTIATE_TEST_SUITE_P(
    Habits, MetadataCount,
    testing::Values(
        Habit{.name = "many_ranks", .ranks = 4100, .axes = 3},
        Habit{.name = "long_backlog", .steps = 1030, .ranks = 3},
        Habit{.name = "fine_cuts", .ranks = 2, .boxes = 4100},
        Habit{.name = "eight_axes", .ranks = 65, .boxes = 65, .axes = 8},
        Habit{.name = "wandering", .steps = 8, .ranks = 520, .wanders = true, .box_bytes = 4},
        Habit{.name = "huge_puts", .ranks = 4, .box_bytes = kGiB},
        Habit{.name = "many_arrays", .arrays = 4100, .name_bytes = 16},
        Habit{.name = "many_attributes", .arrays = 400, .name_bytes = 16, .attributes = 20},
        Habit{.name = "many_readers", .consumers = 4100, .name_bytes = 255},
        Habit{.name = "many_subscribers", .streams = 4, .steps = 40, .subscribers = 33},
        Habit{.name = "new_subscribers", .streams = 40, .steps = 1, .subscribers = 33},
        Habit{.name = "series", .ranks = 65, .arrays = 130, .batches = true},
        Habit{.name = "short_series", .ranks = 1030, .arrays = 3, .batches = true},
        Habit{.name = "no_series", .ranks = 33, .arrays = 33, .batches = true, .condenses = false},
        Habit{.name = "many_streams", .streams = 500},
        Habit{.name = "long_names", .streams = 200, .ranks = 3, .name_bytes = 255}),
    testing::PrintToStringParamName());

TEST(DormantMetadata, CoversTheHeapAndTheSnapshots) {
  for (const std::size_t kinds : {1, 50'000}) {
    const std::uint64_t heap_at_start = HeapInUse();
    if (heap_at_start == 0) GTEST_SKIP() << "a sanitizer has replaced the allocator";
    core::DormantStreams dormant;
    for (std::size_t stream = 0; stream < 50'000; ++stream) {
      dormant.Add(core::HashOfName(std::to_string(stream)),
                  Encode(fmt::format("{:100}", stream % kinds)));
    }
    const std::uint64_t heap = HeapInUse() - heap_at_start;
    EXPECT_GE(core::MetadataOf(dormant), heap + core::kSnapshotCopies * Encode(dormant).size());
  }
}

// Ranks of very different speeds write finely cut steps, and one reader takes them in order.
class Race {
 public:
  explicit Race(std::uint64_t seed) : rng_(seed) {
    habit_.boxes = rng_.Between(1, habit_.boxes);
    for (Rank rank = 0; rank < habit_.ranks; ++rank) speeds_.push_back(rng_.OneOf({3, 100, 100}));
  }

  testing::AssertionResult Finishes() {
    for (int idle = 0; read_ < habit_.steps; idle = Turn() ? 0 : idle + 1) {
      if (idle == 3000) return testing::AssertionFailure() << "stuck at step " << read_;
      if (rig_.state().metadata_bytes > core::MetadataBudget(rig_.state()) + kKiB) {
        return testing::AssertionFailure() << "past the budget at step " << read_;
      }
    }
    return testing::AssertionSuccess();
  }
  [[nodiscard]] bool held_back() const { return held_back_; }

 private:
  bool Turn() {
    if (rng_.Percent(2)) return Read();
    const auto rank = static_cast<Rank>(rng_.Below(habit_.ranks));
    Step& step = next_[rank];
    if (step == habit_.steps || !rng_.Percent(speeds_[rank])) return false;
    core::Outcome outcome = rig_.Apply("sst", DeclareOf(step, DeclarationFor(habit_)));
    // As a gateway does, it offers no put to a step that has no room.
    if (!outcome.error && !rig_.Find("sst", step)->has_room()) {
      held_back_ = true;
      return false;
    }
    if (!outcome.error) outcome = Put(rig_, habit_, "sst", step, rank);
    if (!outcome.error) return ++step > 0;
    EXPECT_EQ(outcome.error->code, Code::kBackpressure) << outcome.error->message;
    held_back_ = true;
    return false;
  }

  bool Read() {
    const core::StagedStep* staged = rig_.Find("sst", read_);
    if (staged == nullptr || !staged->complete()) return false;
    rig_.Apply("sst", core::Release{read_++, {NameFor(habit_, 0), 0}});
    return true;
  }

  sim::Rng rng_;
  Rig rig_{{.ledger_bytes = 128 * kKiB}};
  // With the most boxes, one step takes nearly all that a step may.
  Habit habit_{.steps = 12, .ranks = 4, .boxes = 48, .wanders = rng_.Percent(70), .box_bytes = 4};
  std::vector<std::uint64_t> speeds_;
  std::map<Rank, Step> next_;
  Step read_ = 0;
  bool held_back_ = false;
};

TEST(MetadataBudget, ABacklogIsAdmittedOnlyIfItsUsualPutsWillFit) {
  const Habit habit{.ranks = 64};
  for (std::uint64_t ledger_bytes = 512 * kKiB; ledger_bytes < 640 * kKiB; ledger_bytes += kKiB) {
    Rig rig({.ledger_bytes = ledger_bytes});
    for (Step step = 0; !rig.Apply("sst", DeclareOf(step, DeclarationFor(habit))).error &&
                        rig.Find("sst", step)->has_room();
         ++step) {
      for (Rank rank = 0; rank < habit.ranks; ++rank) {
        ASSERT_FALSE(Put(rig, habit, "sst", step, rank).error) << ledger_bytes;
      }
    }
  }
}

TEST(MetadataBudget, TwoStepsThatFillItBetweenThemFinishInTurn) {
  const Habit first{.ranks = 150};
  const Habit second{.ranks = 150, .box_bytes = 2};
  bool overdrawn = false;
  for (std::uint64_t ledger_bytes = 192 * kKiB; ledger_bytes < 256 * kKiB; ledger_bytes += kKiB) {
    Rig rig({.ledger_bytes = ledger_bytes});
    rig.Apply("a", DeclareOf(0, DeclarationFor(first)));
    rig.Apply("b", DeclareOf(0, DeclarationFor(second)));
    std::map<std::string, Rank> next;
    for (Rank turn = 0; turn < 2 * first.ranks; ++turn) {
      for (const auto& [stream, habit] : {std::pair("a", first), {"b", second}}) {
        Rank& rank = next[stream];
        if (rank == habit.ranks || Put(rig, habit, stream, 0, rank).error) continue;
        overdrawn = overdrawn || rig.state().metadata_bytes > core::MetadataBudget(rig.state());
        if (++rank == habit.ranks) rig.Apply(stream, core::Release{0, {NameFor(habit, 0), 0}});
      }
    }
    EXPECT_TRUE(rig.state().steps.empty()) << ledger_bytes;
  }
  EXPECT_TRUE(overdrawn);
}

TEST(MetadataBudget, RanksFarAheadHoldUpNoneThatWritesOutOfOrder) {
  const Habit habit{.ranks = 4, .boxes = 4};
  const Declaration declaration = DeclarationFor(habit);
  for (std::uint64_t ledger_bytes = 512 * kKiB; ledger_bytes < 768 * kKiB;
       ledger_bytes += 4 * kKiB) {
    Rig rig({.ledger_bytes = ledger_bytes});
    const auto put = [&](Step step, Rank rank) {
      return !rig.Apply("sst", DeclareOf(step, declaration)).error &&
             rig.Find("sst", step)->has_room() && !Put(rig, habit, "sst", step, rank).error;
    };
    Step far = 0;
    while (put(far, 1) && put(far, 2) && put(far, 3)) ++far;
    ASSERT_GT(far, 2);
    for (const Step step : {2, 1, 0}) ASSERT_TRUE(put(step, 0)) << ledger_bytes << " " << step;
  }
}

TEST(MetadataBudget, HoldsFastRanksBackAndNeverALateOneForGood) {
  int held_back = 0;
  for (std::uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    Race race(seed);
    EXPECT_TRUE(race.Finishes()) << "seed " << seed;
    held_back += race.held_back() ? 1 : 0;
  }
  EXPECT_GT(held_back, 50);
}

}  // namespace
}  // namespace sluice::test
