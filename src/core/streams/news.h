// What each consumer of a stream is still to be told: of rewinds, and of lost steps.
//
// News is owed to a consumer's identity, so a process that restarts hears what its predecessor did
// not. It stays owed until the consumer confirms it, which is after its program has been told.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// For a new step.
void NoteGroups(Stream& stream, const Declaration& declaration);
// For a group that subscribes from `first` on. A new one is owed no word of what others lost.
void NoteSubscriber(Stream& stream, const ConsumerGroup& named, Step first);
// A subscriber has no ranks from `end` on any more. With none at all, it is a leaver.
void ForgetNewsFromRank(Stream& stream, const std::string& name, Rank end);
// The consumer is opening or releasing the step, and so its group may keep results of it.
void NoteReached(Stream& stream, const Consumer& consumer, const StagedStep& staged);
// The same, for the one of its workers that pins it.
void NoteTakenByWorker(Stream& stream, const Pin& pin);
// It surely has the step, or is done with it, and so has gone on to the step's attempt.
void NoteRead(Stream& stream, const Consumer& consumer, const StagedStep& staged);
// Whether that would be its first read in the attempt, or its group's.
[[nodiscard]] bool ReadsOn(const Stream& stream, const Consumer& consumer,
                           const StagedStep& staged);
// Begins the next attempt. Every rank of a group that had reached a discarded step is owed word,
// and so is each that it gains before it reads on.
void NoteRewind(Stream& stream, const Rewind& rewind);
// For a loss that is new, or wider than before. Every consumer is owed word.
void NoteLoss(Stream& stream, Loss loss);
// The record of how far each group got may be among the entries that a salvage lacks.
void NoteUnknownProgress(Stream& stream);
// So may the groups themselves, and later attempts, if more is lost than the last second.
void NoteUnknownGroups(Stream& stream);
// For a reader that was last in `epoch`. See streams/worker_news.h.
void NoteResumed(Stream& stream, Epoch epoch, const Resume& resume);
// `epoch` is the one that the consumer's program has heard of.
void NoteConfirmed(Stream& stream, Epoch epoch, Confirm confirm);
void NotePostponed(Stream& stream, Epoch epoch, const Postpone& postpone, LogIndex now);

// The first step that has been discarded since `attempt`, which is over.
[[nodiscard]] Step FirstDiscardedSince(const Stream& stream, Attempt attempt);
// The same for a consumer, who must not discard a result that no rewind since has touched.
[[nodiscard]] Step FirstToDiscard(const Stream& stream, Attempt attempt, const Consumer& consumer);
// The attempt that the consumer last read in, if it may take a later one's steps for that one's.
[[nodiscard]] std::optional<Attempt> LastReadIn(const Stream& stream, const Consumer& consumer);
[[nodiscard]] Epoch EpochToResume(const Stream& stream, Epoch epoch, const Resume& resume);
// What a consumer heard of a loss says nothing of a gap that the stream has passed since.
[[nodiscard]] std::optional<Step> UnlessOutdated(const Stream& stream,
                                                 std::optional<Step> lost_from,
                                                 std::uint64_t gaps_told);
[[nodiscard]] bool KnowsOfLoss(const Loss& loss, const Consumer& consumer);
[[nodiscard]] bool GroupKnowsOfLoss(const Stream& stream, const Loss& loss,
                                    const std::string& name);
// One that is not retired.
[[nodiscard]] bool HasGroupToTell(const Stream& stream);
[[nodiscard]] bool AllKnowOfLoss(const Stream& stream, const Loss& loss);

}  // namespace sluice::core
