#include "core/admission/backlog.h"

#include "core/admission/quotas.h"

namespace sluice::core {

bool JoinsBacklog(const State& state, const Buffer& buffer) {
  // Steps stay as they were put, so packing must begin long before memory is full.
  constexpr std::uint64_t kPartLeftRaw = 8;

  if (buffer.origin) return true;  // The cluster that it is from may have held it packed.
  const Stream& stream = state.streams.at(buffer.stream);
  // Readers who keep up have at most one earlier step left.
  if (stream.live.size() < 2 || std::next(stream.live.begin())->first >= buffer.step) return false;

  std::uint64_t memory = 0;
  std::uint64_t stored = state.promised_bytes;
  for (const Node& node : state.nodes) {
    if (TakesPuts(node.state())) memory += node.info.memory_bytes;
    stored += node.stored_bytes;
  }
  std::uint64_t own_memory = memory;
  if (const auto cap = MemoryCapOf(state, buffer.stream)) {
    own_memory = std::min<std::uint64_t>(memory, cap->second);
  }
  const std::uint64_t steps_that_fit = own_memory / (buffer.expected_bytes + 1);
  const std::uint32_t queue_limit = buffer.declaration().queue_limit;
  if (queue_limit > 0 && queue_limit <= steps_that_fit / 2) return false;
  return stored > memory / kPartLeftRaw || stream.live.size() > steps_that_fit / kPartLeftRaw;
}

}  // namespace sluice::core
