#include "harness/board.h"

#include <functional>

#include <boost/pfr/core.hpp>

namespace sluice::bench {
namespace {

constexpr std::size_t kMaxReasonBytes = 2048;

// Replaces `field` if it is unset or `value` comes before it in `order`.
template <class Order>
void KeepFirst(std::int64_t& field, std::int64_t value, Order order) {
  if (value == 0) return;
  const std::atomic_ref kept(field);
  std::int64_t old = kept;
  while ((old == 0 || order(value, old)) && !kept.compare_exchange_weak(old, value)) {
  }
}

}  // namespace

struct Board::Shared {
  std::array<Word, kLevelCount> local{};
  std::array<Word, kLevelCount> published{};
  Word ready_ranks;
  Word failure_claimed;
  Word failure_written;
  // Consumers' progress has its own bell, so that it does not wake producers at their barrier.
  Bell consumed_bell;
  Bell common_bell;
  Bell local_bell;
  Bell stop_bell;
  std::array<char, kMaxReasonBytes> reason{};
};

struct alignas(kCacheLineBytes) Board::Tally {
  StepRecord record;
  std::array<Word, 2> finished;  // ranks, by Side
};

Nanos LocalNow() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

Levels Combine(std::span<const Levels> hosts) {
  Levels run = hosts.front();
  for (const Levels& host : hosts.subspan(1)) {
    for (const Level level : {kReady, kProduced, kConsumed}) {
      run[level] = std::min(run[level], host[level]);
    }
    for (const Level level : {kAbsent, kRefusals, kFaulted}) run[level] += host[level];
  }
  return run;
}

void StepRecord::Merge(const StepRecord& other) {
  for (const auto field : {&StepRecord::began, &StepRecord::put_began, &StepRecord::get_began}) {
    KeepFirst(this->*field, other.*field, std::less());
  }
  for (const auto field : {&StepRecord::put_ended, &StepRecord::stall, &StepRecord::late_stall,
                           &StepRecord::known, &StepRecord::released, &StepRecord::ended}) {
    KeepFirst(this->*field, other.*field, std::greater());
  }
  for (const auto field :
       {&StepRecord::read_bytes, &StepRecord::given_up, &StepRecord::ran_ahead}) {
    if (other.*field != 0) std::atomic_ref(this->*field) += other.*field;
  }
}

Result<Board> Board::Create(const Setup& setup) {
  Result<Mapping> header = MapMemory(sizeof(Shared), MAP_SHARED);
  if (!header) return sluice::Fail(header.error());
  Result<Mapping> tallies = MapMemory(setup.steps * sizeof(Tally), MAP_SHARED);
  if (!tallies) return sluice::Fail(tallies.error());
  return Board(setup, *std::move(header), *std::move(tallies));
}

Board::Board(const Setup& setup, Mapping header, Mapping tallies)
    : setup_(setup), header_(std::move(header)), tallies_(std::move(tallies)) {
  new (header_.get()) Shared{};
  std::uninitialized_value_construct_n(&TallyOf(0), setup.steps);
  if (setup.producers == 0) Raise(kProduced, setup.steps);
  if (setup.consumers == 0) Raise(kConsumed, setup.steps);
}

void Board::Ready(std::size_t ranks) const {
  const std::uint32_t ready = shared().ready_ranks += ranks;
  if (ready > setup_.producers + setup_.consumers) Raise(kReady, 1);
}

void Board::Record(Step step, const StepRecord& seen) const { TallyOf(step).record.Merge(seen); }

void Board::Finish(Side side, Step step, std::size_t ranks) const {
  const std::uint32_t finished = TallyOf(step).finished[static_cast<std::size_t>(side)] += ranks;
  if (finished == RanksOf(side)) {
    Raise(side == Side::kProducers ? kProduced : kConsumed, step + 1);
  }
  ForgetOldTallies(step);
}

// Takes past steps' tallies, which keep their contents, out of this process's resident set.
void Board::ForgetOldTallies(Step step) const {
  constexpr Step kBatch = 64 * kKiB / sizeof(Tally);
  if (step % kBatch == 0 && step > 0) madvise(tallies_.get(), step * sizeof(Tally), MADV_DONTNEED);
}

void Board::Adjust(Level level, int change) const {
  shared().local[level] += change;
  Announce(level);
}

void Board::Raise(Level level, std::uint32_t value) const {
  Word& word = shared().local[level];
  std::uint32_t old = word;
  while (old < value && !word.compare_exchange_weak(old, value)) {
  }
  Announce(level);
}

void Board::Announce(Level level) const {
  (setup_.only_host ? BellFor(level) : shared().local_bell).Ring();
}

std::uint32_t Board::Get(Level level) const {
  return (setup_.only_host ? shared().local : shared().published)[level];
}

bool Board::Sleep(Duration length) const {
  const Instant end = std::chrono::steady_clock::now() + length;
  for (; length > 0s && !Stopped(); length = end - std::chrono::steady_clock::now()) {
    shared().stop_bell.Wait(0, length);
  }
  return !Stopped();
}

std::optional<Levels> Board::AwaitLocalChange(const std::optional<Levels>& last) const {
  Levels levels{};
  const bool changed = AwaitBell(shared().local_bell, [&] {
    std::ranges::copy(shared().local, levels.begin());
    return levels != last;
  });
  return changed ? std::optional(levels) : std::nullopt;
}

void Board::Publish(const Levels& levels) const {
  for (std::size_t index = 0; index < kLevelCount; ++index) {
    if (shared().published[index].exchange(levels[index]) != levels[index]) {
      BellFor(static_cast<Level>(index)).Ring();
    }
  }
}

StepRecord Board::RecordOf(Step step) const {
  StepRecord copy;
  auto* from = reinterpret_cast<std::int64_t*>(&TallyOf(step).record);
  boost::pfr::for_each_field(copy, [&](std::int64_t& field) { field = std::atomic_ref(*from++); });
  return copy;
}

double Board::FinishedShare(Side side, Step step) const {
  return static_cast<double>(TallyOf(step).finished[static_cast<std::size_t>(side)]) /
         RanksOf(side);
}

void Board::Stop() const {
  Shared& all = shared();
  for (Bell* bell : {&all.stop_bell, &all.consumed_bell, &all.common_bell, &all.local_bell}) {
    bell->Ring();
  }
}

void Board::Fail(std::string_view reason) const {
  if (shared().failure_claimed.exchange(1) != 0) return;
  reason.copy(shared().reason.data(), kMaxReasonBytes - 1);
  shared().failure_written = 1;
  Stop();
}

bool Board::Stopped() const { return shared().stop_bell.Rings() != 0; }

std::optional<std::string> Board::Failure() const {
  if (shared().failure_written == 0) return std::nullopt;
  return shared().reason.data();
}

Board::Shared& Board::shared() const { return *reinterpret_cast<Shared*>(header_.get()); }

Board::Tally& Board::TallyOf(Step step) const {
  return reinterpret_cast<Tally*>(tallies_.get())[step];
}

std::uint32_t Board::RanksOf(Side side) const {
  return side == Side::kProducers ? setup_.producers : setup_.consumers;
}

Bell& Board::BellFor(Level level) const {
  return level == kConsumed ? shared().consumed_bell : shared().common_bell;
}

}  // namespace sluice::bench
