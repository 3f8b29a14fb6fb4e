// The programs of a trial. Each runs in a process of its own.
#pragma once

#include "ensemble/plan.h"

namespace sluice::ensemble {

// Puts its steps from `first` on. Where the plan says so, it kills its process amid a step's puts.
// Started again at that step, it rewinds to it, as a model does to its checkpoint.
[[nodiscard]] Status RunMember(const Plan& plan, Score& score, std::uint32_t member, Step first);

// Opens a step of every member, checks its own part of each, and only then releases them.
[[nodiscard]] Status RunReader(const Plan& plan, Score& score, Rank rank);

// Puts without a pause or an end. It frees its oldest step only when it is refused room.
[[nodiscard]] Status RunNeighbour(const Plan& plan, Score& score, std::uint32_t process);

}  // namespace sluice::ensemble
