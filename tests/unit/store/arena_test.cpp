#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <thread>

#include "store/served.h"
#include "unit/store/rig.h"

namespace sluice::store {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ArenaTest : public Rig {
 protected:
  ArenaTest() {
    arena_.resize(2 * kMiB);
    Start();
  }
};

TEST_F(ArenaTest, CountsStoredBytesAndGivesThemBack) {
  Fill(1, 3, 5000);
  Fill(2, 1, 8);
  EXPECT_EQ(usage().memory_used, 3 * StoredBytes(5000) + StoredBytes(8));
  EXPECT_EQ(usage().memory_capacity, Store::Capacity(arena_.size()));
  EXPECT_THAT(store_->TakeNews().written, ElementsAre(Generation{1}, Generation{2}));
  EXPECT_THAT(store_->TakeNews().written, IsEmpty());

  store_->Drop(Generation{1});
  EXPECT_THAT(store_->Generations(), ElementsAre(Generation{2}));
  store_->Drop(Id(2));
  EXPECT_THAT(store_->Generations(), IsEmpty());
  EXPECT_EQ(usage().memory_used, 0);
}

TEST_F(ArenaTest, TheWorstFragmentationRefusesNothingThatFitsAndSurvivesARestart) {
  Riddle(1);
  const std::uint32_t length = 200'000;
  const std::uint64_t room = usage().memory_capacity - usage().memory_used;
  const auto count = static_cast<std::uint32_t>(room / StoredBytes(length));
  for (std::uint32_t index = 0; index < count; ++index) {
    ASSERT_EQ(peer_->Put(Id(2, index), length), DataOutcome::kDone);
  }
  store_->TakeNews();
  EXPECT_EQ(peer_->Put(Id(3), length), DataOutcome::kFull);
  const StoreNews news = store_->TakeNews();
  EXPECT_TRUE(news.refused);

  const std::uint64_t used = usage().memory_used;
  Start();
  EXPECT_EQ(usage().memory_used, used);
  ExpectReadable(2, count, length);
  const wire::ReadSelection thin = Every(Id(2), 5, 8, 100, 1999);
  EXPECT_EQ(peer_->Ask(thin).body, Selected(thin, length));
  Evict(2);
  ExpectReadable(2, count, length);
}

TEST_F(ArenaTest, ABodyThatChangedOnTheWayIsRefusedInOnePieceOrScattered) {
  const std::uint32_t length = 10'000;
  for (const bool scattered : {false, true}) {
    if (scattered) Riddle(2);
    const std::uint64_t used = usage().memory_used;
    for (const std::uint64_t at : {0U, 4096U, length - 1, length + 23}) {
      Bytes body = BodyOf(Id(1), length);
      body[at] ^= std::byte{1};
      EXPECT_EQ(peer_->Ask(wire::StoreFragment{Id(1), length}, body).reply.outcome,
                DataOutcome::kInvalid);
      EXPECT_EQ(peer_->OutcomeOf(wire::CheckFragment{Id(1)}), DataOutcome::kAbsent);
      EXPECT_EQ(usage().memory_used, used);
    }
  }
  ASSERT_EQ(peer_->Put(Id(1), length), DataOutcome::kDone);
  ExpectReadable(1, 1, length);
}

TEST_F(ArenaTest, TheIndexHoldsAnArenaOfSmallFragmentsButRefusesOneOfTinyOnes) {
  arena_.assign(64 * kMiB, {});
  Start();
  Fill(1, usage().memory_capacity / StoredBytes(4096), 4096);
  store_->Drop(Generation{1});

  std::uint32_t count = 0;
  while (Insert(*store_, Id(2, count), 8)) ++count;
  EXPECT_LE(count * 32, IndexBytesFor(arena_.size()));
  EXPECT_EQ(usage().memory_used, count * StoredBytes(8));
  store_->Drop(Generation{2});
  Fill(3, count, 8);
}

TEST_F(ArenaTest, ARestartKeepsWhatVerifiesAndNothingDropped) {
  Fill(1, 3, 5000);
  Fill(2, 2, 5000);
  store_->Drop(Generation{2});
  ASSERT_TRUE(Damage(arena_, Id(1, 2)));
  Start();
  EXPECT_THAT(store_->Generations(), ElementsAre(Generation{1}));
  EXPECT_EQ(usage().memory_used, 2 * StoredBytes(5000));
  ExpectReadable(1, 2, 5000);
  EXPECT_EQ(peer_->OutcomeOf(wire::CheckFragment{Id(1, 2)}), DataOutcome::kAbsent);
}

TEST_F(ArenaTest, AnotherOwnersRecordsAndNoiseAreIgnored) {
  Fill(1, 3, 5000);
  for (Bytes arena : {arena_, DataOf(Id(1), kMiB), Bytes(kMiB, std::byte{0xFF}), Bytes(10)}) {
    const auto store = Store::Open({arena, kOwner + 1}).value();
    EXPECT_THAT(store->Generations(), IsEmpty());
    EXPECT_EQ(store->Usage().memory_used, 0);
  }
}

TEST_F(ArenaTest, ALaterFormatIsRefusedAndLeftAlone) {
  Fill(1, 1, 5000);
  Bytes later = arena_;
  later[4] = std::byte{kFormatVersion + 1};
  const Checksum sum = ChecksumOf(ByteView(later).first(56));
  std::memcpy(&later[56], &sum, sizeof sum);
  const Bytes before = later;
  EXPECT_THAT(Store::Open({later, kOwner}).error().message, testing::HasSubstr("format 2"));
  EXPECT_TRUE(later == before);
}

TEST_F(ArenaTest, RecordsAreMovedTogetherButNoDamagedOrPinnedOne) {
  Riddle(1);
  Fill(2, 4, 5000);
  const std::uint64_t used = usage().memory_used;
  ASSERT_GT(store_->TakeNews().splintered_bytes, arena_.size() / 3);
  const std::uint32_t last = 2 * store_->Count(Generation{1}) - 1;
  const auto pinned = store_->served().index.Find(Id(1, last));
  store_->served().index.Find(Id(1, last - 2)).pin->Body().front().front() ^= std::byte{1};

  while (store_->GatherFreePages()) {
  }

  EXPECT_TRUE(store_->served().index.TakeSignOfBadMemory());
  const StoreNews news = store_->TakeNews();
  EXPECT_LT(news.splintered_bytes, 4 * kBlockBytes);
  EXPECT_EQ(news.damaged, std::vector{Generation{1}});
  EXPECT_EQ(store_->served().index.Find(Id(1, last)).copies.granule, pinned.copies.granule);
  EXPECT_EQ(usage().memory_used, used - StoredBytes(8));
  Start();
  EXPECT_EQ(usage().memory_used, used - StoredBytes(8));
  ExpectReadable(2, 4, 5000);
  for (std::uint32_t index = 1; index < last - 2; index += 2) {
    ASSERT_TRUE(peer_->ReadsBack(Id(1, index), 8)) << index;
  }
}

// Inserts and drops in shared memory, noting what a successor must and must not find.
struct Churn {
  enum class State { kGone, kChanging, kHeld };
  static constexpr std::uint32_t kFragments = 64;

  static std::uint32_t LengthOf(std::uint32_t index) { return 1 + index * index * 2; }

  [[noreturn]] void Run(std::uint64_t seed, bool gathers) {
    const auto store = Store::Open({arena, kOwner}).value();
    std::vector<Bytes> bodies;
    for (std::uint32_t index = 0; index < kFragments; ++index) {
      bodies.push_back(BodyOf(Id(1, index), LengthOf(index)));
    }
    for (sim::Rng rng(seed);; ++changes) {
      const auto index = static_cast<std::uint32_t>(rng.Below(kFragments));
      states[index] = State::kChanging;
      store->Drop(Id(1, index));
      const bool held =
          rng.Percent(70) && store->Insert(Id(1, index), LengthOf(index), bodies[index]);
      states[index] = held ? State::kHeld : State::kGone;
      if (gathers) store->GatherFreePages();
    }
  }

  void ExpectRecovers() {
    const auto store = Store::Open({arena, kOwner}).value();
    std::uint64_t used = 0;
    for (std::uint32_t index = 0; index < kFragments; ++index) {
      const auto [copies, pin] = store->served().index.Find(Id(1, index));
      ASSERT_NE(states[index], pin ? State::kGone : State::kHeld) << index;
      if (!pin) continue;
      Bytes body(BodyBytes(copies.length));
      CopyOut(pin->Body(), body);
      ASSERT_EQ(body, BodyOf(Id(1, index), LengthOf(index)));
      used += StoredBytes(copies.length);
    }
    EXPECT_EQ(store->Usage().memory_used, used);
  }

  std::array<std::byte, 128 * kKiB> arena{};  // Tight, so that many records are scattered.
  std::array<std::atomic<State>, kFragments> states{};
  std::atomic<std::uint64_t> changes = 0;
};

void KillAtAnyInstruction(bool gathers) {
  void* shared =
      mmap(nullptr, sizeof(Churn), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(shared, MAP_FAILED);
  Churn& churn = *new (shared) Churn;
  for (std::uint64_t round = 0; round < 200 && !testing::Test::HasFailure(); ++round) {
    const std::uint64_t enough = churn.changes + 100;
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) churn.Run(round, gathers);
    while (churn.changes < enough) {
      ASSERT_EQ(waitpid(child, nullptr, WNOHANG), 0);
      std::this_thread::sleep_for(50us);
    }
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    churn.ExpectRecovers();
  }
  munmap(shared, sizeof(Churn));
}

TEST(ArenaCrashTest, AKillAtAnyInstructionLosesNothingStoredAndRevivesNothingDropped) {
  KillAtAnyInstruction(/*gathers=*/false);
}

TEST(ArenaCrashTest, NorDoesOneWhileRecordsAreMovedTogether) {
  KillAtAnyInstruction(/*gathers=*/true);
}

}  // namespace
}  // namespace sluice::store
