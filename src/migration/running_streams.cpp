#include <limits>

#include "core/streams/order.h"
#include "core/windows/quotas.h"
#include "core/windows/window.h"
#include "migration/rules.h"

namespace sluice::migration {

void NoteSizesOfRunningStreams(const old::core::State& /*was*/, core::State& state) {
  for (auto& [name, stream] : state.streams) {
    if (!core::MayGoOn(stream)) continue;
    if (core::MemoryCapOf(state, name) && stream.newest.declared_at > state.quotas_changed_at)
      stream.room.accepted_bytes = std::numeric_limits<std::uint64_t>::max();
    if (stream.history.freed_steps + stream.steps.live.size() > stream.steps.unfinished.size()) {
      stream.room.largest = core::NextStepOf(stream);
      core::CountWindow(state, stream);
    }
  }
}

}  // namespace sluice::migration
