// A step opens only once one run has put or repeated all of it.
//
// A run that follows another may have other values, so it owes that one's puts, shared values and
// seals. A step is mixed while the run that it belongs to owes some too, which runs.h seldom
// allows. If its last seal comes then, the ranks that owe count as missing again.
#pragma once

#include <string_view>

#include "core/records/state.h"

namespace sluice::core {

// What a commit makes or repeats.
struct RunsPart {
  std::optional<std::uint64_t> put;  // A number: see core/records/batches.h.
  std::optional<Rank> seal;
  std::uint32_t puts = 1;  // From `put` on.
  const SharedValues* shared = nullptr;
};

[[nodiscard]] bool IsUntouched(const StagedStep& staged);
// Also while it counts as missing again.
[[nodiscard]] bool HasSealed(const StagedStep& staged, Rank rank);

[[nodiscard]] bool HasAll(const StagedStep& staged, std::string_view run);
// Any of its ranks may yet give those.
[[nodiscard]] bool HasAllButShared(const StagedStep& staged, std::string_view run);
// For the commit with which every rank of the run has sealed: a shared array that it has not given.
[[nodiscard]] std::optional<std::uint32_t> SharedLeftOwed(const StagedStep& staged,
                                                          std::string_view run,
                                                          const RunsPart& part);
[[nodiscard]] bool IsMixed(const StagedStep& staged);
[[nodiscard]] std::uint64_t CountRepeated(const StagedStep& staged, std::string_view run);
[[nodiscard]] bool Owes(const StagedStep& staged, std::string_view run, Rank rank);
// Whether it has yet to repeat a put of the rank, other than `but`.
[[nodiscard]] bool OwesPut(const StagedStep& staged, std::string_view run, Rank rank,
                           std::optional<std::uint64_t> but = std::nullopt);
// For a run that owes a put or a seal.
[[nodiscard]] Rank FirstRankThatOwes(const StagedStep& staged, std::string_view run);

// Before the part of another run than the step's is added or noted.
void CountRunsApart(StagedStep& staged);
void NoteRunHas(State& state, StagedStep& staged, std::string_view run, const RunsPart& part);
// Whether that repeat is the last that the step awaits.
[[nodiscard]] bool IsLastRepeat(const StagedStep& staged, std::string_view run,
                                const RunsPart& part);
// For a step whose last rank has just sealed, or that awaits repeats. It works out which ranks are
// missing, for the run that came last.
void AwaitRepeats(StagedStep& staged, std::string_view run);

}  // namespace sluice::core
