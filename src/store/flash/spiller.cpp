#include "store/flash/spiller.h"

#include <algorithm>
#include <ranges>

namespace sluice::store {
namespace {

// Less than a worthwhile write waits this long for company.
constexpr std::uint64_t kWorthwhileBytes = 2 * kMiB;
constexpr Duration kLinger = 20ms;

}  // namespace

std::optional<Instant> Spiller::DueAt() {
  const std::uint64_t bytes = index_.NextToSpill(kWorthwhileBytes).bytes;
  if (bytes == 0) {
    blocked_ = false;
    waiting_since_.reset();
    queue_ = std::vector<FragmentId>();
    return std::nullopt;
  }
  if (!waiting_since_) waiting_since_ = loop_.Now();
  const Duration linger = bytes < kWorthwhileBytes ? kLinger : Duration::zero();
  return std::max(*waiting_since_ + linger, backoff_.ready_at());
}

bool Spiller::Spill() {
  std::optional<SegmentBuilder> segment = files_.NewSegment();
  const bool all_fitted =
      segment &&
      std::ranges::all_of(index_.NextToSpill(kMaxSegmentBytes).generations,
                          [&](Generation generation) { return Pack(generation, *segment); });
  if (!segment || segment->records().empty()) {
    blocked_ = !all_fitted;
    return all_fitted;
  }

  const bool written = files_.Write(*segment);
  blocked_ = !written;
  backoff_.Note(written, loop_.Now());
  if (!written) queue_.clear();  // So that the retry keeps the order.
  waiting_since_.reset();
  return true;
}

bool Spiller::Pack(Generation generation, SegmentBuilder& segment) {
  if (queue_.empty() || queue_.back().generation != generation) Enqueue(generation);
  for (; !queue_.empty(); queue_.pop_back()) {
    const FragmentId& id = queue_.back();
    const auto [copies, pin] = index_.Find(id);
    if (!pin || copies.spilled()) continue;
    const ByteSpan body = segment.NextBody(copies.length);
    if (body.empty()) return false;
    CopyOut(pin->Body(), body);
    if (!segment.Add(id, copies.length)) index_.DiscardFromMemory(id, *pin);
  }
  return true;
}

void Spiller::Enqueue(Generation generation) {
  queue_.clear();
  for (const HeldFragment& held : index_.Inventory(generation)) {
    if (!held.on_flash) queue_.push_back(held.id);
  }
  std::ranges::sort(std::views::reverse(queue_), IsReadBefore);
}

}  // namespace sluice::store
