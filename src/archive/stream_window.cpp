#include "archive/stream_window.h"

#include <algorithm>
#include <ranges>

namespace sluice::archive {

void StreamWindow::Survey(const ClusterStatus& status) {
  data_fragments_ = std::max(status.data_fragments, 2U) - 1;
  parity_fragments_ = status.parity_fragments;
  whole_capacity_ = 0;
  for (const NodeStatus& node : status.nodes) {
    whole_capacity_ += node.usage.memory_capacity + node.usage.flash_capacity;
  }
  capacity_ = whole_capacity_ - whole_capacity_ / 10;  // Placement is uneven.
  for (Share& share : std::views::values(shares_)) {
    if (share.finished) share.room = 0;
  }
  for (const BufferStatus& buffer : status.buffers) {
    const auto share = shares_.find(buffer.stream);
    if (share == shares_.end() || !share->second.finished) continue;
    share->second.room += std::max(buffer.memory_bytes, buffer.flash_bytes);
  }
}

bool StreamWindow::TryBegin(const std::string& stream, std::uint64_t step_bytes) {
  std::uint64_t needed = RoomFor(step_bytes);
  for (const Share& share : std::views::values(shares_)) needed += share.room;
  if (!shares_.empty() && needed > capacity_) return false;
  shares_[stream] = {RoomFor(step_bytes)};
  return true;
}

void StreamWindow::Finish(const std::string& stream, std::uint64_t bytes) {
  shares_[stream] = {RoomFor(bytes), true};
  while (!shares_.empty() && shares_.begin()->second.finished) shares_.erase(shares_.begin());
}

}  // namespace sluice::archive
