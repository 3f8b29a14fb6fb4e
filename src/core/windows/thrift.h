// What a put must do without, if its step might not fit otherwise. It is only advice to clients.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// Whether a put of so many bytes should be striped at full width, where it would be mirrored for
// speed. Its step outruns its reservation, and has a cap or no spare memory to go on like that.
[[nodiscard]] bool MustCutFinely(const State& state, const StagedStep& staged, std::uint64_t bytes);

// Whether the admitted steps need every host's memory, so that puts cannot go around a slow one.
[[nodiscard]] bool MustUseEveryHost(const State& state);

}  // namespace sluice::core
