#include "node/leader/spill_policy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "core/admission/admission.h"
#include "core/admission/room.h"

namespace sluice::node {
namespace {

// Readers that free a step this often make room faster than flash would.
constexpr Duration kLagAfter = 500ms;
// While nobody waits, small buffers gather until each node has about this much to write.
constexpr std::int64_t kWorthwhileBytes = kMiB;

struct Pressure {
  std::int64_t flash_free = 0;
  bool has_flash = false;
  bool someone_waits = false;  // For room, not for a queue limit.
  bool relief_coming = false;  // Some buffer in memory is on its way to flash.
};

Pressure PressureOf(const core::State& state) {
  Pressure pressure{.someone_waits = core::RepairIsCramped(state)};
  for (const core::Node& node : state.nodes) {
    if (TakesPuts(node.state())) {
      pressure.flash_free += static_cast<std::int64_t>(core::UsableFlash(node));
      pressure.has_flash |= node.info.flash_bytes > 0;
    }
  }
  for (const auto& [generation, buffer] : state.buffers) {
    if (!buffer.reservation && !core::OverQueueLimit(state, buffer)) pressure.someone_waits = true;
    if (buffer.spill_order == 0) continue;
    pressure.flash_free -= static_cast<std::int64_t>(buffer.stored_bytes);
    const auto resident = [](const core::Share& share) { return share.resident() > 0; };
    pressure.relief_coming |=
        buffer.MayLeaveMemory() && std::ranges::all_of(std::views::values(buffer.shares), resident);
  }
  return pressure;
}

// Readers who are taking a step back from flash need the device more than the next spill does.
bool CatchingUp(const core::State& state, const core::Stream& stream) {
  const core::Buffer& oldest = state.buffers.at(stream.live.begin()->second);
  return oldest.state() == BufferState::kReading && oldest.evicted();
}

}  // namespace

std::vector<Generation> SpillPolicy::Choose(const core::State& state, Duration now) {
  std::vector<const core::Stream*> lagging;
  for (const auto& [name, stream] : state.streams) {
    if (ReadersLag(state, name, stream, now)) lagging.push_back(&stream);
  }
  if (lagging.empty()) return {};
  Pressure pressure = PressureOf(state);
  const std::int64_t total = core::TotalRoom(state);
  if (!pressure.someone_waits && core::FreeRoom(state).safe > total / 2) return {};

  std::vector<Generation> chosen;
  std::int64_t chosen_bytes = 0;
  for (const core::Stream* stream : lagging) {
    if (!pressure.someone_waits && CatchingUp(state, *stream)) continue;
    // The newest first, since it will be read last. LRU would pick the very next to be read.
    for (const auto& [step, generation] : std::views::reverse(stream->live)) {
      const core::Buffer& buffer = state.buffers.at(generation);
      const auto bytes = static_cast<std::int64_t>(buffer.stored_bytes);
      if (buffer.spill_order != 0 || !buffer.MayLeaveMemory() || bytes == 0) continue;
      if (bytes > pressure.flash_free) {
        if (pressure.has_flash && pressure.someone_waits && !pressure.relief_coming &&
            warnings_.Due(Instant(now), kWarningPeriod)) {
          spdlog::warn("flash has no room for {}, so puts wait: release steps, or raise --flash",
                       buffer.Name());
        }
        continue;
      }
      const std::int64_t limit = buffer.declaration().queue_limit;
      const bool queue_fits = limit > 0 && core::ReservationFor(state, buffer) <= total / limit;
      const bool read_next = buffer.complete() && step == stream->live.begin()->first;
      if (pressure.someone_waits ? read_next && pressure.relief_coming : read_next || queue_fits) {
        continue;
      }
      chosen.push_back(generation);
      chosen_bytes += bytes;
      pressure.flash_free -= bytes;
      pressure.relief_coming = true;
    }
  }
  const std::int64_t worthwhile = std::min(kWorthwhileBytes * std::ssize(state.nodes), total / 16);
  if (!pressure.someone_waits && chosen_bytes < worthwhile) return {};
  return chosen;
}

bool SpillPolicy::ReadersLag(const core::State& state, const std::string& name,
                             const core::Stream& stream, Duration now) {
  const auto finished = [&](Generation generation) {
    const core::Buffer& buffer = state.buffers.at(generation);
    return buffer.complete() || buffer.expired;
  };
  if (std::ranges::none_of(std::views::values(stream.live), finished)) {
    streams_.erase(name);
    return false;
  }
  Draining& draining = streams_.try_emplace(name, Draining{stream.freed_steps, now}).first->second;
  if (draining.freed_steps != stream.freed_steps) draining = {stream.freed_steps, now};
  return now - draining.since >= kLagAfter;
}

}  // namespace sluice::node
