// How many ranks of a declared group are to release a step.
//
// Each rank reads its part, and the parts go by the size of the job that runs now. So a step that
// the group has yet to finish is owed to as many ranks as it declares, as a later step declares,
// or as the group has subscribed with, whichever is most.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// `place` is the group's in the step's declaration.
[[nodiscard]] std::uint32_t RanksDue(const State& state, const Stream& stream,
                                     const StagedStep& staged, std::size_t place);
// With another number, each rank has another part of the step, so none has read its own.
void SetRanks(const State& state, StagedStep& staged, std::size_t place, std::uint32_t ranks);
// Whether that has happened to a group that the step declares.
[[nodiscard]] bool WasDealtAnew(const StagedStep& staged, const std::string& group);

// For the steps before one that is being declared.
[[nodiscard]] std::uint64_t GrownGroupsMetadata(State& state, const Stream& stream, Step step,
                                                const Declaration& declaration);
void GrowGroupsBefore(State& state, const Stream& stream, Step step,
                      const Declaration& declaration);

}  // namespace sluice::core
