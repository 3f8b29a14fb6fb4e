// Release 0.3.0 went on without missing disks, and kept steps from readers until those returned.
// Only they could say which of the steps have ended, and nothing asks them now. So the steps are
// lost, as after a loss that was accepted in advance: their files stay until `sluice forget`, and
// so do those of steps that only the missing disks knew.
#include <algorithm>
#include <ranges>

#include "core/membership/salvage.h"
#include "core/streams/streams.h"
#include "migration/rules.h"

namespace sluice::migration {

void LoseWithheldSteps(const old::core::State& was, core::State& state) {
  bool awaits_disks = std::ranges::any_of(std::views::keys(was.missing_disks), [&](auto salvage) {
    return was.dormant.forgotten_at < salvage;
  });
  for (auto& [name, stream] : state.streams) {
    if (was.streams.at(name).withheld_at == 0) continue;
    awaits_disks |= !stream.live.empty();
    const auto steps = std::views::keys(stream.live);
    core::DropAsLost(state, stream, {steps.begin(), steps.end()});
    core::ReckonStream(state, name, stream);
  }
  if (!awaits_disks) return;
  state.kept_files = {state.index + 1, state.last_generation};
  state.changes->buffers.clear();  // The nodes would take them for freed.
}

}  // namespace sluice::migration
