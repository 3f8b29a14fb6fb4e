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
constexpr std::uint64_t kMostRoundTrips = 128;
constexpr std::uint32_t kCrowdedForStripes = 32;
// Small requests count as this much, which bounds their number, and so the busy connections.
constexpr std::uint64_t kLeastShareBytes = 32 * kKiB;
// After this much work the loop gets to see to replies and control messages.
constexpr std::uint64_t kSpellBytes = 2 * kMiB;

}  // namespace

Window::Share& Window::Share::operator=(Share&& other) noexcept {
  std::swap(window_, other.window_);
  std::swap(bytes_, other.bytes_);
  std::swap(paced_, other.paced_);
  std::swap(taken_at_, other.taken_at_);
  std::swap(queued_, other.queued_);
  return *this;
}

Window::Share::~Share() {
  if (window_ != nullptr) window_->Return(*this);
}

Window::Window(io::Loop& loop) : loop_(loop), limit_bytes_(kFirstWindowBytes) {}

void Window::NoteTurnAwaited(Duration waited) {
  if (Queued(waited) > kQueueingDelay) crowded_for_stripes_ = kCrowdedForStripes;
}

Window::Share Window::Admit(std::uint64_t bytes, bool paced) {
  bytes = std::max(bytes, kLeastShareBytes);
  (paced ? paced_bytes_ : in_flight_bytes_) += bytes;
  if (!paced && bytes == kLeastShareBytes) ++small_requests_;
  Spend(bytes);
  return {*this, bytes, paced};
}

void Window::Return(const Share& share) {
  (share.paced_ ? paced_bytes_ : in_flight_bytes_) -= share.bytes_;
  if (!share.paced_) {
    const Duration held_for = loop_.Now() - share.taken_at_;
    Adapt(share.bytes_, share.queued_ ? *share.queued_ : Queued(held_for));
    Rest(share.bytes_, held_for);
    // Small requests that were replaced one by one would each take a packet, and so would their
    // replies. Those still in flight bring the window back here.
    if (share.bytes_ == kLeastShareBytes) {
      --small_requests_;
      if (small_requests_ * kLeastShareBytes > limit_bytes_ / 2) return;
    }
  }
  Schedule();
}

Duration Window::Queued(Duration round_trip) {
  quickest_ = std::min(round_trip, quickest_.value_or(round_trip));
  return round_trip - *quickest_;
}

// Over one round trip, a large limit halves or grows by a quarter.
void Window::Adapt(std::uint64_t bytes, Duration queued) {
  const std::uint64_t weight = std::min(bytes, limit_bytes_);
  if (limit_bytes_ > kSmallWindowBytes && queued > kQueueingDelay) {
    limit_bytes_ = std::max(limit_bytes_ - weight / 2, kSmallWindowBytes);
  } else if (queued > kOverflowDelay) {
    limit_bytes_ -= weight / 4;
    crowded_for_stripes_ = kCrowdedForStripes;
  } else if (!awake_.empty()) {
    limit_bytes_ += std::max(weight / 4, bytes / 8);
  }
  // A large reader must not starve where the delay is not of its making, as on a busy machine.
  const std::uint64_t fair =
      std::clamp(demand_bytes_ / kMostRoundTrips, kLeastWindowBytes, kMostWindowBytes / 4);
  limit_bytes_ = std::clamp(limit_bytes_, fair, kMostWindowBytes);
}

// A window of less than one request is a pause between requests.
void Window::Rest(std::uint64_t bytes, Duration held_for) {
  const std::uint64_t request = std::min(bytes, kSmallWindowBytes);
  if (request <= limit_bytes_ || std::exchange(resting_, true)) return;
  const Duration rest =
      std::min(held_for, kOverflowDelay) * (request - limit_bytes_) / limit_bytes_;
  loop_.After(rest, lifetime_.Guard([this] {
    resting_ = false;
    Schedule();
  }));
}

bool Window::HasWork() const {
  return !awake_.empty() && !resting_ && in_flight_bytes_ < limit_bytes_ &&
         in_flight_bytes_ + paced_bytes_ < kMostWindowBytes;
}

void Window::Schedule() {
  if (scheduled_ || !HasWork()) return;
  scheduled_ = true;
  loop_.Post(lifetime_.Guard([this] { Work(); }));
}

void Window::Work() {
  spent_bytes_ = 0;
  while (HasWork() && spent_bytes_ < kSpellBytes) awake_.begin()->second->Step();
  scheduled_ = false;
  Schedule();
}

void Job::Wake() {
  window_.awake_.emplace(ticket_, this);
  window_.Schedule();
}

void Job::Sleep() { window_.awake_.erase(ticket_); }

}  // namespace sluice::transfer
