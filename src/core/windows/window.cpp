#include "core/windows/window.h"

#include <algorithm>
#include <ranges>

#include "core/cluster/room.h"
#include "core/streams/holders.h"
#include "core/streams/order.h"
#include "core/windows/loan_price.h"
#include "core/windows/promise.h"

namespace sluice::core {
namespace {

constexpr std::uint32_t kUsualSteps = 2;
constexpr std::uint32_t kMostOpenNoted = 64;

// Without those of subscribers that may skip.
std::uint32_t OwnSteps(const Stream& stream) {
  const StreamRoom& room = stream.room;
  return room.open_steps > 0 ? room.open_steps : room.most_open.value_or(kUsualSteps);
}

bool HasPinOf(const StagedStep& staged, const Consumer& consumer) {
  const auto pin = staged.opens.pins.lower_bound({consumer, Token{}});
  return pin != staged.opens.pins.end() && pin->first.first == consumer;
}

bool HasCrashed(const Stream& stream) {
  return stream.phase() == Phase::kProducerLost && !stream.HasLiveWriter() &&
         !stream.steps.live.empty();
}

// One that has steps cannot lapse, and a crash does not end it.
bool HasEnded(const State& state, const Stream& stream) {
  if (!MayGoOn(stream)) return true;
  if (stream.steps.live.empty() || stream.HasLiveWriter()) return false;
  // An import declares each step before it completes the one before, so it has no more to bring.
  const StagedStep& last = state.steps.at(stream.steps.live.rbegin()->second);
  return stream.steps.unfinished.empty() && last.origin &&
         last.declared_at == stream.newest.declared_at;
}

// Nothing is kept for a stream that has ended, but its oldest step is no backlog.
Window WhatIsLeftOf(const State& state, const Stream& stream) {
  if (stream.steps.live.empty()) return {};
  const StagedStep& oldest = state.steps.at(stream.steps.live.begin()->second);
  const std::int64_t held = HeldBy(state, oldest);
  if (held == 0 || IsAbandoned(oldest)) return {};
  return {.step_bytes = held,
          .filled = held,
          .parts = {{.bytes = held, .filled = held}},
          .first_step = oldest.generation,
          .ended = true};
}

// What a stream's lowest steps show.
struct Lowest {
  std::int64_t held = 0;
  std::int64_t open = 0;  // The part of that which readers have open, before any that they do not.
  // If a step may yet need room that comes before one that has some: what the steps before that
  // hold, but for the open ones.
  std::optional<std::int64_t> before_gap;
  // The first after the open ones is being written, and the next one is declared.
  const StagedStep* in_writing = nullptr;
  std::optional<Generation> first;
  std::int64_t beside = 0;  // Held by steps that have room of their own, which count for no other.
};

Lowest LookAtLowest(const State& state, const Stream& stream, std::int64_t step_bytes) {
  Lowest lowest;
  bool all_open = true;
  std::optional<std::int64_t> before_waiting;
  for (const auto& [step, generation] : stream.steps.live) {
    const StagedStep& staged = state.steps.at(generation);
    if (HasOwnRoom(staged)) {
      lowest.beside += HeldBy(state, staged);
      continue;
    }
    const bool follows_open =
        std::exchange(all_open, all_open && staged.state() == BufferState::kReading);
    // As many as fill every part of the window, or a backlog would always find room in it.
    const std::int64_t steps = WindowSteps(stream) + (lowest.before_gap ? 1 : 0);
    if (!follows_open && lowest.held >= lowest.open + steps * step_bytes) break;
    // What a step has beyond the size of the next ones is not passed on to them.
    const bool larger = staged.expected_bytes > stream.newest.expected_bytes;
    // Nor does a paused step pass anything on to one that waits before it.
    if (staged.room.paused && before_waiting) continue;
    const std::int64_t held =
        larger ? std::min(HeldBy(state, staged), step_bytes) : HeldBy(state, staged);
    if (!staged.room.reservation && !before_waiting) before_waiting = lowest.held - lowest.open;
    if (!lowest.before_gap &&
        (FollowsGap(stream, step) || (before_waiting && staged.room.reservation))) {
      lowest.before_gap = before_waiting.value_or(lowest.held - lowest.open);
    }
    lowest.held += held;
    if (all_open) lowest.open += held;
    if (follows_open && staged.room.reservation && !staged.complete() &&
        step < stream.steps.live.rbegin()->first) {
      lowest.in_writing = &staged;
    }
    if (!lowest.first && (held > 0 || !staged.complete())) lowest.first = generation;
  }
  if (lowest.before_gap) lowest.in_writing = nullptr;
  return lowest;
}

// Until a rank has sealed a stream's first step, little shows how finely that is cut.
std::int64_t ForUnknownCut(const State& state, const Stream& stream) {
  if (stream.steps.live.empty() || stream.history.freed_steps > 0 || stream.room.puts_per_rank > 0)
    return 0;
  if (stream.steps.unfinished.size() < stream.steps.live.size()) return 0;
  const StagedStep& first = state.steps.at(stream.steps.live.begin()->second);
  if (!first.room.reservation || first.sealed.count > 0 || first.origin) return 0;
  return HeldBy(state, first) + static_cast<std::int64_t>(MoreForSmallPuts(state, first));
}

// Adds parts to a window, each as far as a total that the stream's steps may fill.
class PartList {
 public:
  PartList(Window& window, const Lowest& lowest)
      : window_(window),
        for_gap_(std::clamp<std::int64_t>(
            std::min(lowest.before_gap.value_or(0), lowest.held - window.step_bytes), 0,
            window.step_bytes)),
        held_(lowest.held - for_gap_),
        beside_(lowest.beside) {}

  void UpTo(std::int64_t total, Precedence precedence, bool needed) {
    if (total <= total_) return;
    const std::int64_t bytes = total - total_;
    Add({precedence, bytes, std::clamp<std::int64_t>(held_ - total_, 0, bytes), needed});
    total_ = total;
  }
  void ForGap() { Add({Precedence::kNeeded, window_.step_bytes, for_gap_, true, true}); }
  // A step for each subscriber that may skip, to have open while the stream goes on.
  void ForSkippers(const Stream& stream) {
    for (std::uint32_t left = GroupsThatMaySkip(stream); left > 0; --left) {
      const std::int64_t own = std::min(beside_, window_.step_bytes);
      const auto backlog = std::clamp<std::int64_t>(held_ - total_, 0, window_.step_bytes - own);
      beside_ -= own;
      held_ -= backlog;
      Add({Precedence::kThird, window_.step_bytes, own + backlog});
      window_.firm_bytes += window_.step_bytes;
    }
  }

 private:
  void Add(Window::Part part) {
    if (window_.abandoned) part.precedence = std::max(part.precedence, Precedence::kAbandoned);
    if (!window_.parts.empty()) {
      part.precedence = std::max(part.precedence, window_.parts.back().precedence);
    }
    window_.parts.push_back(part);
    window_.filled += part.filled;
  }

  Window& window_;
  std::int64_t for_gap_;  // Earlier steps pass their room on to the missing one.
  std::int64_t held_;
  std::int64_t beside_;
  std::int64_t total_ = 0;
};

// The window of a stream that declares none: two steps, and more if it shows a need for them.
void Estimate(const State& state, const Stream& stream, const Lowest& lowest, Window& window) {
  using enum Precedence;
  const std::int64_t step = window.step_bytes;
  // Readers may keep their steps until they have the next, and a writer may finish that only after
  // it has put to the one that follows.
  const std::int64_t needed = lowest.open + (lowest.in_writing != nullptr ? 2 : 1) * step;
  // But a rank that has sealed it is more likely to be just running ahead.
  const bool runs_ahead = lowest.in_writing != nullptr && lowest.in_writing->sealed.count > 0;
  PartList parts(window, lowest);
  // Its producers may never return. Once they have had their time, and its steps are all on flash,
  // it has no floor, or such streams would gather all of memory.
  if (HasCrashed(stream) && !FollowsOpenSteps(state, stream, stream.End())) {
    const bool has_floor =
        lowest.first || (stream.room.crashed_at != 0 && !stream.room.floor_lapsed);
    return parts.UpTo(step, has_floor ? kFirst : kThird, has_floor);
  }
  parts.UpTo(step, kFirst, true);
  if (lowest.before_gap) {
    parts.ForGap();
  } else {
    parts.UpTo(std::min(needed - (runs_ahead ? step : 0), kUsualSteps * step), kNeeded, true);
    if (!window.abandoned) parts.UpTo(ForUnknownCut(state, stream), kSmallPuts, false);
    parts.UpTo(kUsualSteps * step, kSecond, runs_ahead);
  }
  parts.UpTo(needed, kThird, true);
  parts.UpTo(kUsualSteps * step, kThird, false);
  parts.ForSkippers(stream);
  for (std::int64_t steps = kUsualSteps + 1; steps <= OwnSteps(stream); ++steps) {
    parts.UpTo(steps * step, kRemembered, false);
  }
}

bool HasEarlyWriter(const Stream& stream) {
  return stream.newest.participants == 0 && !stream.closed() && stream.HasLiveWriter();
}

}  // namespace

Window Windows::Of(const Stream& stream, std::int64_t cap, Margins margins) const {
  if (HasEnded(state_, stream)) return WhatIsLeftOf(state_, stream);
  Window window;
  const Price next = prices_.OfNextStep(stream, cap);
  window.step_bytes = margins == Margins::kStay ? next.wanted : next.lean;
  window.margin = FloorSteps(stream) * (window.step_bytes - next.lean);
  const Price largest = prices_.OfLargestStep(stream, cap);
  window.headroom =
      FloorSteps(stream) * std::max<std::int64_t>(largest.wanted - window.step_bytes, 0);
  window.least = FloorSteps(stream) * std::max(next.lean, largest.lean);
  window.usual = std::max(window.least, stream.room.open_steps > 0 ? 0 : kUsualSteps * next.lean);
  if (const std::optional<RecordSizes>& records = stream.room.records) {
    window.loan = LoanToCome(state_, stream, records->last);
    window.largest_loan = LoanToCome(state_, stream, records->largest);
  }
  if (window.step_bytes == 0) return window;
  if (const StagedStep* oldest = OldestInWindow(state_, stream)) {
    window.oldest_waits = !oldest->room.reservation && IsDue(state_, *oldest);
    window.abandoned = IsAbandoned(*oldest);
  }
  const Lowest lowest = LookAtLowest(state_, stream, window.step_bytes);
  window.first_step = lowest.first;
  // A running model that is only slow to put keeps its floor, as if it had declared no step yet.
  if (window.abandoned && stream.HasLiveWriter() && stream.room.largest.bytes > 0) {
    window.abandoned = false;
    window.first_step.reset();
  }
  if (stream.room.open_steps == 0) {
    window.firm_bytes = kUsualSteps * window.step_bytes;
    Estimate(state_, stream, lowest, window);
    return window;
  }
  PartList parts(window, lowest);
  const bool started =
      stream.room.granted_bytes > 0 || lowest.held > 0 || stream.room.largest.bytes > 0;
  const std::int64_t whole = window.firm_bytes = stream.room.open_steps * window.step_bytes;
  // What it has keeps its precedence if its steps grow, and the rest takes no other's window.
  const auto had =
      std::max(static_cast<std::int64_t>(stream.room.granted_bytes), window.step_bytes);
  if (started && !window.abandoned) parts.UpTo(std::min(had, whole), Precedence::kGranted, true);
  parts.UpTo(whole, Precedence::kDeclared, true);
  if (lowest.before_gap) parts.ForGap();
  parts.ForSkippers(stream);
  return window;
}

std::vector<std::string_view> StreamsOfUnknownSize(const State& state) {
  std::vector<std::string_view> names;
  for (const auto& [name, stream] : state.streams) {
    if (HasEarlyWriter(stream)) names.push_back(name);
  }
  // See admission/awaited.h.
  for (const std::string& name : std::views::keys(state.awaited_streams)) {
    const Stream* stream = state.FindStream(name);
    if (HasUnknownSize(state, name) && (stream == nullptr || !HasEarlyWriter(*stream))) {
      names.push_back(name);
    }
  }
  return names;
}

std::uint32_t WindowSteps(const Stream& stream) {
  return OwnSteps(stream) + GroupsThatMaySkip(stream);
}

std::uint32_t OpenBefore(const State& state, const Stream& stream, Step step) {
  if (!FollowsOpenSteps(state, stream, step)) return 0;
  const auto end = stream.steps.live.lower_bound(step);
  const StagedStep& last = state.steps.at(std::prev(end)->second);
  for (const auto& pin : std::views::keys(last.opens.pins)) {
    if (FindWorkers(stream, pin.first.group) != nullptr) continue;  // They are many programs.
    const auto pinned = [&](const auto& live) {
      return HasPinOf(state.steps.at(live.second), pin.first);
    };
    if (std::all_of(stream.steps.live.begin(), end, pinned))
      return std::distance(stream.steps.live.begin(), end);
  }
  return 0;
}

void NoteDeclaredWindow(Stream& stream, const Declaration& declaration) {
  stream.room.open_steps = declaration.open_steps;
  stream.room.puts_per_rank = declaration.puts_per_rank;
  stream.room.largest_to_come.reset();
}

void NoteOpenSteps(const State& state, Stream& stream, const Consumer& consumer, Step step) {
  std::uint32_t open = 1;
  for (auto live = stream.steps.live.find(step);
       live != stream.steps.live.begin() && open < kMostOpenNoted;) {
    if (!HasPinOf(state.steps.at((--live)->second), consumer)) break;
    ++open;
  }
  if (open > stream.room.most_open.value_or(kUsualSteps)) stream.room.most_open = open;
}

void ReckonWindow(State& state, Stream& stream) {
  if (!MayGoOn(stream)) {
    stream.room.granted_bytes = stream.room.allowed_bytes = 0;
    stream.room.largest = {};
    stream.room.records.reset();
  }
  if (HasCrashed(stream) != (stream.room.crashed_at != 0)) {
    stream.room.crashed_at = HasCrashed(stream) ? state.index : 0;
    stream.room.floor_lapsed = false;
  }
  CountWindow(state, stream);
}

void CountWindow(State& state, Stream& stream) {
  // One more, for a gap or for small puts.
  const std::uint64_t steps = MayGoOn(stream) ? WindowSteps(stream) + 1 : 0;
  const Load step = NextStepOf(stream);
  const std::uint64_t took = TookBefore(stream, stream.newest.expected_bytes);
  const Load window{steps * std::max({step.bytes, took, stream.room.largest.bytes}),
                    steps * std::max(step.puts, stream.room.largest.puts)};
  const Load before = std::exchange(stream.room.counted.value, window);
  state.windows->bytes += window.bytes - before.bytes;
  state.windows->puts += window.puts - before.puts;
  CountRecords(state, stream);
  const bool unknown = HasEarlyWriter(stream);
  if (std::exchange(stream.room.counted_as_unknown.value, unknown) != unknown) {
    state.unknown_sizes.value += unknown ? 1 : -1;
  }
}

// Steps need no less together than apart.
std::int64_t MostKeptForWindows(const State& state) {
  return ReservationFor(state, state.windows.value) + MostLoansToCome(state);
}

std::int64_t HeldBy(const Overview& state, const StagedStep& staged) {
  std::uint64_t held = staged.room.promised_bytes;
  const bool evicted = staged.flash.sent() && staged.evicted();
  for (const auto& [node, share] : staged.storage.shares) {
    if (!evicted || !state.nodes[node].dead) held += share.resident();
  }
  return static_cast<std::int64_t>(held);
}

std::int64_t HeldBy(const State& state, const Stream& stream) {
  std::int64_t held = 0;
  for (const Generation generation : std::views::values(stream.steps.live)) {
    held += HeldBy(state, state.steps.at(generation));
  }
  return held;
}

bool HasUnknownSize(const State& state, const std::string& name) {
  const Stream* stream = state.FindStream(name);
  return stream == nullptr ||
         (stream->steps.live.empty() && stream->newest.expected_bytes == 0 && !stream->closed());
}

}  // namespace sluice::core
