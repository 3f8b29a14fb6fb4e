#include "transfer/flow/node_path.h"

#include <algorithm>

namespace sluice::transfer {
namespace {

// The quickest round trip follows a longer path after about this many answers.
constexpr int kQuickestMemory = 2048;
// Two clocks are taken to drift apart by up to one part in so many: twice what crystals do.
constexpr int kDriftParts = 5000;
constexpr Duration kClockMemory = 5min;
// It bounds the harm that a wilder clock can do.
constexpr Duration kLongestOneWayQueue = 25ms;
// Less is taken for none.
constexpr Duration kLeastQueue = 250us;

}  // namespace

Duration NodePath::NoteAtMost(const RoundTrip& trip) {
  const Duration before = quickest();
  if (before > 0s && before <= trip.Prompt()) return before;
  quickest_.store(trip.Prompt(), std::memory_order_relaxed);
  return trip.Prompt();
}

// A request that followed others on its connection says nothing of a longer path. To believe it
// would forgive more of the queue, which lengthens the next one, and so the budget would run away.
Legs NodePath::Note(const RoundTrip& trip, Instant now) {
  const Duration path = NoteAtMost(trip);
  const Duration excess = trip.Prompt() - path;
  if (!trip.followed()) quickest_.store(path + excess / kQuickestMemory, std::memory_order_relaxed);
  if (!trip.crossings) return {path};
  return {path, there_.Note(trip.crossings->there_us, excess, now),
          back_.Note(trip.crossings->back_us, excess, now)};
}

void NodePath::NoteWayBack(const RoundTrip& trip, Duration queued) {
  if (!trip.crossings) return;
  const News last = news_.load(std::memory_order_relaxed);
  const std::uint32_t clock_us = trip.crossings->replied_us;
  // A rank may come to its replies late. A node that has restarted has another clock.
  if ((last.clock_us - clock_us) * 1us < kLongestOneWayQueue) return;
  const int longer = clock_us / 1000 != last.clock_us / 1000 ? 1 : 0;
  const int clear_run = queued < kLeastQueue ? std::min(last.clear_run + longer, UINT8_MAX) : 0;
  news_.store(
      {clock_us, static_cast<std::uint16_t>(queued / 1us), static_cast<std::uint8_t>(clear_run), 0},
      std::memory_order_relaxed);
}

void NodePath::NoteReply() {
  News news = news_.load(std::memory_order_relaxed);
  if (std::exchange(news.told, 0) != 0) news_.store(news, std::memory_order_relaxed);
}

std::optional<wire::WayBack> NodePath::TakeWayBack() {
  News news = news_.load(std::memory_order_relaxed);
  if (std::exchange(news.told, 1) != 0) return std::nullopt;
  news_.store(news, std::memory_order_relaxed);
  return wire::WayBack{news.clock_us, news.queued_us, news.clear_run};
}

Duration NodePath::OneWay::Note(std::uint32_t crossing_us, Duration possible, Instant now) {
  const Instant then = least_at_.load(std::memory_order_relaxed);
  const bool known = then != Instant() && then <= now && then > now - kClockMemory;
  const auto excess_us =
      static_cast<std::int32_t>(crossing_us - least_us_.load(std::memory_order_relaxed));
  const Duration seen = known ? excess_us * 1us - (now - then) / kDriftParts : 0s;
  const Duration queued = std::clamp<Duration>(seen, 0s, possible);
  if (!known || queued != seen) {
    least_us_.store(crossing_us - static_cast<std::uint32_t>(queued / 1us),
                    std::memory_order_relaxed);
    least_at_.store(now, std::memory_order_relaxed);
  }
  return std::min(queued, kLongestOneWayQueue);
}

}  // namespace sluice::transfer
