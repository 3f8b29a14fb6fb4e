#include "transfer/window.h"

#include <algorithm>

namespace sluice::transfer {
namespace {

constexpr std::uint64_t kLeastWindowBytes = 32 * kKiB;
constexpr std::uint64_t kSmallWindowBytes = 256 * kKiB;
constexpr std::uint64_t kFirstWindowBytes = 512 * kKiB;
constexpr std::uint64_t kMostWindowBytes = 8 * kMiB;
// A request that takes this much longer than the quickest has been standing in queues.
constexpr Duration kQueueingDelay = 20ms;
// This much longer, and even one request at a time is too many.
constexpr Duration kOverflowDelay = 40ms;
constexpr std::uint64_t kMostRoundTrips = 32;
// Small requests count as this much, which bounds their number, and so the busy connections.
constexpr std::uint64_t kLeastShareBytes = 32 * kKiB;
// After this much work the loop gets a turn, for replies and control messages.
constexpr std::uint64_t kTurnBytes = 2 * kMiB;

}  // namespace

Window::Share& Window::Share::operator=(Share&& other) noexcept {
  std::swap(window_, other.window_);
  std::swap(bytes_, other.bytes_);
  std::swap(taken_at_, other.taken_at_);
  return *this;
}

Window::Share::~Share() {
  if (window_ != nullptr) window_->Return(bytes_, window_->loop_.Now() - taken_at_);
}

Window::Window(io::Loop& loop) : loop_(loop), limit_bytes_(kFirstWindowBytes) {}

void Window::Return(std::uint64_t bytes, Duration held_for) {
  in_flight_bytes_ -= bytes;
  quickest_ = std::min(held_for, quickest_.value_or(held_for));
  Adapt(bytes, held_for - *quickest_);
  // A window of less than one request is a pause between requests.
  const std::uint64_t request = std::min(bytes, kSmallWindowBytes);
  if (request > limit_bytes_ && !std::exchange(resting_, true)) {
    const Duration rest =
        std::min(held_for, kOverflowDelay) * (request - limit_bytes_) / limit_bytes_;
    loop_.After(rest, lifetime_.Guard([this] {
      resting_ = false;
      Schedule();
    }));
  }
  Schedule();
}

// Over one round trip, a large limit halves or grows by a quarter.
void Window::Adapt(std::uint64_t bytes, Duration queued) {
  const std::uint64_t weight = std::min(bytes, limit_bytes_);
  if (limit_bytes_ > kSmallWindowBytes && queued > kQueueingDelay) {
    limit_bytes_ = std::max(limit_bytes_ - weight / 2, kSmallWindowBytes);
  } else if (queued > kOverflowDelay) {
    limit_bytes_ -= weight / 4;
  } else if (!awake_.empty()) {
    limit_bytes_ += std::max(weight / 4, bytes / 8);
  }
  // A few large readers must not starve behind the queues of many small writers.
  const std::uint64_t fair =
      std::clamp(demand_bytes_ / kMostRoundTrips, kLeastWindowBytes, kMostWindowBytes / 4);
  limit_bytes_ = std::clamp(limit_bytes_, fair, kMostWindowBytes);
}

Window::Share Window::Take(std::uint64_t bytes) {
  bytes = std::max(bytes, kLeastShareBytes);
  in_flight_bytes_ += bytes;
  turn_bytes_ += bytes;
  return {*this, bytes};
}

bool Window::HasWork() const {
  return !awake_.empty() && in_flight_bytes_ < limit_bytes_ && !resting_;
}

void Window::Schedule() {
  if (scheduled_ || !HasWork()) return;
  scheduled_ = true;
  loop_.Post(lifetime_.Guard([this] { Turn(); }));
}

void Window::Turn() {
  turn_bytes_ = 0;
  while (HasWork() && turn_bytes_ < kTurnBytes) awake_.begin()->second->Step();
  scheduled_ = false;
  Schedule();
}

void Job::Wake() {
  window_.awake_.emplace(ticket_, this);
  window_.Schedule();
}

void Job::Sleep() { window_.awake_.erase(ticket_); }

}  // namespace sluice::transfer
