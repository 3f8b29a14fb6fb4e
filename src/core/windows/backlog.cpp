#include "core/windows/backlog.h"

#include "core/windows/quotas.h"

namespace sluice::core {

bool JoinsBacklog(const State& state, const StagedStep& staged) {
  // Steps stay as they were put, so packing must begin long before memory is full.
  constexpr std::uint64_t kPartLeftRaw = 8;

  if (staged.origin) return true;  // The cluster that it is from may have held it packed.
  const Stream& stream = state.streams.at(staged.stream);
  // Readers who keep up have at most one earlier step left.
  if (stream.steps.live.size() < 2 || std::next(stream.steps.live.begin())->first >= staged.step)
    return false;

  std::uint64_t memory = 0;
  std::uint64_t stored = state.promised_bytes;
  for (const Node& node : state.nodes) {
    if (TakesPuts(node.state())) memory += node.info.memory_bytes;
    stored += node.stored_bytes;
  }
  std::uint64_t own_memory = memory;
  if (const auto cap = MemoryCapOf(state, staged.stream)) {
    own_memory = std::min<std::uint64_t>(memory, cap->second);
  }
  const std::uint64_t steps_that_fit = own_memory / (staged.expected_bytes + 1);
  const std::uint32_t queue_limit = staged.declaration().queue_limit;
  if (queue_limit > 0 && queue_limit <= steps_that_fit / 2) return false;
  return stored > memory / kPartLeftRaw || stream.steps.live.size() > steps_that_fit / kPartLeftRaw;
}

}  // namespace sluice::core
