#include "transfer/window.h"

#include <algorithm>

namespace sluice::transfer {
namespace {

constexpr std::uint64_t kWindowBytes = 8 * kMiB;
// Small requests count as this much, which bounds their number, and so the busy connections.
constexpr std::uint64_t kLeastShareBytes = 32 * kKiB;
// After this much work the loop gets a turn, for replies and control messages.
constexpr std::uint64_t kTurnBytes = 2 * kMiB;

}  // namespace

Window::Share& Window::Share::operator=(Share&& other) noexcept {
  std::swap(window_, other.window_);
  std::swap(bytes_, other.bytes_);
  return *this;
}

Window::Share::~Share() {
  if (window_ == nullptr) return;
  window_->in_flight_bytes_ -= bytes_;
  window_->Schedule();
}

Window::Share Window::Take(std::uint64_t bytes) {
  bytes = std::max(bytes, kLeastShareBytes);
  in_flight_bytes_ += bytes;
  turn_bytes_ += bytes;
  return {*this, bytes};
}

bool Window::HasWork() const { return !awake_.empty() && in_flight_bytes_ < kWindowBytes; }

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
