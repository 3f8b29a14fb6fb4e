// Whether a step can be written or read, and if not, why: one wording for the ledger and for the
// gateways that answer from it.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// Refuses a handle of a stream that was forgotten. One from before a salvage hears of that first.
[[nodiscard]] Status CheckLife(const std::string& name, const Stream& stream, Epoch epoch,
                               std::optional<Life> life);
// Refuses a caller from before a rewind, unless it only concerns a `step` that the rewind kept,
// and one from before a salvage.
[[nodiscard]] Status CheckEpoch(const std::string& name, const Stream& stream, Epoch epoch,
                                std::optional<Step> step = std::nullopt);
// The same for a consumer's open, whose error says what to discard.
[[nodiscard]] Status CheckHeard(const std::string& name, const Stream& stream, Epoch epoch,
                                const Consumer& consumer);
// Refuses a stream that has not been rewound since the ledger was salvaged.
[[nodiscard]] Status CheckResumed(const std::string& name, const Stream& stream);
// Whether the step went with a salvaged ledger, if there was such a step.
[[nodiscard]] bool WasLost(const Stream& stream, Step step);
// Refuses a consumer that would pass over lost steps, and has not been told of them.
[[nodiscard]] Status CheckNoGap(const std::string& name, const Stream& stream,
                                const Consumer& consumer);

// The step that a put belongs to: live, or recently freed. kNotYet if it is undeclared.
[[nodiscard]] Result<const StagedStep*> StepToWrite(const State& state, const std::string& name,
                                                    const Stream& stream, Step step);
[[nodiscard]] Status CheckParticipant(const StagedStep& staged, Rank participant);

// The consumer's group, as an index into StepHolders::groups.
[[nodiscard]] Result<std::size_t> GroupOf(const StagedStep& staged, const Consumer& consumer);
// The live step, complete or not, that the consumer may still read. kNotYet if that may change.
[[nodiscard]] Result<const StagedStep*> StepToRead(const State& state, const std::string& name,
                                                   const Stream& stream, Step step,
                                                   const Consumer& consumer);
// The same for the consumer's oldest unreleased step that is not in `skip`. One that its group gave
// up is kIncomplete, unless the consumer has been `told` so. One that `has_read` is of the stream.
[[nodiscard]] Result<const StagedStep*> NextToRead(const State& state, const std::string& name,
                                                   const Stream& stream, const Consumer& consumer,
                                                   const std::set<Step>& skip,
                                                   const std::set<Step>& told,
                                                   bool has_read = false);

// The newest complete step, if it is newer than `after`. Otherwise the one to wait for.
[[nodiscard]] Result<const StagedStep*> NewestToObserve(
    const State& state, const std::string& name, const Stream& stream,
    std::optional<std::pair<Epoch, Step>> after);

// Of those that have yet to seal.
[[nodiscard]] std::optional<Rank> FirstLostRank(const Stream& stream, const StagedStep& staged);
// Whether a put of that rank should first tell the ledger that the rank is back.
[[nodiscard]] bool IsBackFromLateness(const Stream& stream, const StagedStep& staged, Rank rank);
// Whether an unfinished step is kIncomplete to its readers. Other ranks may still be filling it.
[[nodiscard]] bool IsOverdue(const StagedStep& staged);
// Whether a rewind to a later step has left an unfinished one that no rank can put to.
[[nodiscard]] bool IsCutOffByRewind(const Stream& stream, const StagedStep& staged);
// Whether the ledger must hear of it when the consumer gets this complete step.
[[nodiscard]] bool IsNotable(const Stream& stream, const StagedStep& staged,
                             const Consumer& consumer);
// kIncomplete or kNotYet, naming the missing ranks and their hosts.
[[nodiscard]] Error WhyUnsealed(const State& state, const StagedStep& staged);
// For a writer of that run that has closed. kConflict if the stream has ended, and a step still
// awaits a repeat by one of the run's ranks. See repeats.h.
[[nodiscard]] Status CheckNoneStranded(const State& state, const Stream& stream,
                                       std::string_view run);
[[nodiscard]] std::vector<MissingRank> WithHosts(const Stream& stream,
                                                 const std::vector<Rank>& ranks);
[[nodiscard]] std::vector<Rank> FirstMissed(const Stream& stream);

// Refuses a group that has unsubscribed.
[[nodiscard]] Status CheckNotLeft(const std::string& name, const Stream& stream,
                                  const std::string& group);

}  // namespace sluice::core
