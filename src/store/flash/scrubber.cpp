#include "store/flash/scrubber.h"

#include <algorithm>
#include <functional>

namespace sluice::store {
namespace {

constexpr std::uint64_t kBytesAtOnce = 256 * kKiB;
// No reader can interrupt that, so a gentle pass takes less of a device that is slower than this.
constexpr Duration kLongestTurn = 100ms;
// A gentle pass rests this many times as long as it reads, and so takes 3% of the device.
constexpr int kRestPerRead = 32;

}  // namespace

std::optional<Instant> Scrubber::DueAt(Instant now) {
  if (Suspect()) return now;
  if (files_.empty()) {
    pass_.reset();
    due_at_.reset();
  } else if (!due_at_) {
    due_at_ = now + period_;
  }
  return due_at_;
}

void Scrubber::Scrub() {
  // What a gentle pass has been through may have rotted since.
  if (!pass_ || (Suspect() && pass_->signs_of_loss == cleared_through_)) {
    pass_ = Pass{files_.signs_of_loss()};
  }
  const std::uint64_t in_a_turn = files_.read_bytes_per_s() / (1s / kLongestTurn);
  const std::uint64_t most =
      Suspect() || in_a_turn == 0 ? kBytesAtOnce : std::min(in_a_turn, kBytesAtOnce);
  for (std::uint64_t bytes = 0; bytes < most; pass_->queue.pop_back()) {
    if (!Refill(*pass_)) {
      cleared_through_ = pass_->signs_of_loss;
      pass_.reset();
      return;
    }
    bytes += StoredBytes(files_.Verify(pass_->queue.back()));
  }
}

void Scrubber::Rest(Instant now, Duration took) {
  due_at_ = now + (pass_ ? kRestPerRead * took : period_);
}

bool Scrubber::Refill(Pass& pass) {
  while (pass.queue.empty()) {
    pass.generation = index_.NextOnFlash(pass.generation);
    if (!pass.generation) return false;
    for (const HeldFragment& held : index_.Inventory(*pass.generation)) {
      if (held.on_flash || held.shadowed) pass.queue.push_back(held.id);
    }
    std::ranges::sort(pass.queue, std::greater{});  // As they were written.
    files_.ForgetPages();
  }
  return true;
}

}  // namespace sluice::store
