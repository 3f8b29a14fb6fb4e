#include "store/turnstile.h"

#include <algorithm>

namespace sluice::store {
namespace {

constexpr std::uint64_t kLeastLimitBytes = 2 * kMiB;
constexpr std::uint64_t kMostLimitBytes = 64 * kMiB;
// A turn that takes longer has stood in queues.
constexpr Duration kPromptTurn = 14ms;
// A writer that is paused or gone holds the others up for this long at most.
constexpr Duration kTurnLapse = 100ms;

}  // namespace

Turnstile::Turnstile(io::Loop& loop) : loop_(loop), limit_bytes_(kLeastLimitBytes) {}

void Turnstile::Await(Writer writer, std::uint32_t bytes, io::Task grant) {
  waiting_.push_back({writer, bytes, std::move(grant)});
  AdmitSoon();
}

void Turnstile::Arrived(Writer writer) {
  const auto turn = std::ranges::find(turns_, writer, &Turn::writer);
  if (turn == turns_.end()) return;
  if (loop_.Now() - turn->began > kPromptTurn) {
    limit_bytes_ -= turn->bytes / 8;
  } else if (!waiting_.empty()) {
    limit_bytes_ += turn->bytes / 8;
  }
  limit_bytes_ = std::clamp(limit_bytes_, kLeastLimitBytes, kMostLimitBytes);
  End(turn);
}

void Turnstile::Waive(Writer writer) {
  if (const auto waiting = std::ranges::find(waiting_, writer, &Waiting::writer);
      waiting != waiting_.end()) {
    const io::Task grant = std::move(waiting->grant);
    waiting_.erase(waiting);
    grant();
  } else if (const auto turn = std::ranges::find(turns_, writer, &Turn::writer);
             turn != turns_.end()) {
    End(turn);
  }
}

void Turnstile::Forget(Writer writer) {
  std::erase_if(waiting_, [&](const Waiting& waiting) { return waiting.writer == writer; });
}

std::uint64_t Turnstile::granted_bytes() const {
  std::uint64_t bytes = granted_bytes_;
  for (const Turn& turn : turns_) {
    if (loop_.Now() - turn.began < kTurnLapse) break;
    bytes -= turn.bytes;
  }
  return bytes;
}

void Turnstile::End(const Turns::iterator& turn) {
  granted_bytes_ -= turn->bytes;
  turns_.erase(turn);
  AdmitSoon();
}

void Turnstile::AdmitSoon() {
  if (waiting_.empty() || std::exchange(admit_posted_, true)) return;
  loop_.Post(lifetime_.Guard([this] {
    admit_posted_ = false;
    Admit();
  }));
}

void Turnstile::Admit() {
  const Instant now = loop_.Now();
  while (!turns_.empty() && now - turns_.front().began >= kTurnLapse) End(turns_.begin());
  while (!waiting_.empty() && granted_bytes_ < limit_bytes_) {
    const Waiting next = std::move(waiting_.front());
    waiting_.pop_front();
    turns_.push_back({next.writer, next.bytes, now});
    granted_bytes_ += next.bytes;
    next.grant();
  }
  if (!waiting_.empty()) AdmitAtNextLapse();
}

void Turnstile::AdmitAtNextLapse() {
  if (std::exchange(lapse_awaited_, true)) return;
  loop_.After(turns_.front().began + kTurnLapse - loop_.Now(), lifetime_.Guard([this] {
    lapse_awaited_ = false;
    Admit();
  }));
}

}  // namespace sluice::store
