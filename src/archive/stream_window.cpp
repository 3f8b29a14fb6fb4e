#include "archive/stream_window.h"

#include <algorithm>
#include <ranges>

namespace sluice::archive {

bool MayHold(const ClusterStatus& status, const ExportSize& size) {
  std::uint64_t capacity = 0;
  std::uint64_t reserve = 0;
  std::map<std::string, std::uint64_t> by_host;
  for (const NodeStatus& node : status.nodes) {
    const std::uint64_t memory = node.usage.memory_capacity;
    capacity += memory + node.usage.flash_capacity;
    reserve = std::max(reserve, status.domains_are_hosts ? by_host[node.host] += memory : memory);
  }
  struct Sample {
    double written = 0;
    double stored = 0;
  };
  Sample of_all;
  std::map<std::string, Sample> by_stream;
  std::uint64_t others = 0;
  for (const BufferStatus& buffer : status.buffers) {
    const std::uint64_t held = std::max(buffer.memory_bytes, buffer.flash_bytes);
    if (!size.contains(buffer.stream)) {
      others += held;
      continue;
    }
    for (Sample* sample : {&of_all, &by_stream[buffer.stream]}) {
      sample->written += static_cast<double>(buffer.written_bytes);
      sample->stored += static_cast<double>(held);
    }
  }
  const double raw =
      1 + static_cast<double>(status.parity_fragments) / std::max(status.data_fragments, 1U);
  std::uint64_t all = others;
  std::uint64_t one_step_of_each = 0;
  for (const auto& [stream, bytes] : size) {
    // A stream is taken to pack like its steps that are there, or else like the other streams'.
    const auto [written, stored] = by_stream[stream].written > 0 ? by_stream[stream] : of_all;
    const double for_a_byte = written > 0 ? std::min(raw, stored / written) : raw;
    const auto room_for = [&](std::uint64_t some) {
      return static_cast<std::uint64_t>(static_cast<double>(some) * for_a_byte);
    };
    all += room_for(bytes.all_steps);
    one_step_of_each += room_for(bytes.largest_step);
  }
  return all <= capacity && all - one_step_of_each + reserve <= capacity;
}

void StreamWindow::Survey(const ClusterStatus& status) {
  data_fragments_ = std::max(status.data_fragments, 2U) - 1;
  parity_fragments_ = status.parity_fragments;
  capacity_ = 0;
  for (const NodeStatus& node : status.nodes) {
    capacity_ += node.usage.memory_capacity + node.usage.flash_capacity;
  }
  capacity_ -= capacity_ / 10;  // Placement is uneven.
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

std::uint64_t RoomForAMiB(const ClusterStatus& status) {
  return kMiB + kMiB * status.parity_fragments / (std::max(status.data_fragments, 2U) - 1);
}

Quota HoldingAsMuch(Quota quota, std::uint64_t room_there, const ClusterStatus& here) {
  if (room_there == 0 || RoomForAMiB(here) <= room_there) return quota;
  for (std::optional<std::uint64_t>* cap : {&quota.memory_bytes, &quota.flash_bytes}) {
    if (!*cap) continue;
    *cap = std::min<__uint128_t>(__uint128_t{**cap} * RoomForAMiB(here) / room_there, INT64_MAX);
  }
  return quota;
}

}  // namespace sluice::archive
