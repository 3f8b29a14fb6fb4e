// Which ranks of a group are still to be told of the steps that it gave up.
//
// Each of the newest such steps has a note of who has released it. A dead consumer never does, so
// older notes are folded into one for the group, which knows only where each rank has got to.
#pragma once

#include <functional>

#include "core/records/stream.h"

namespace sluice::core {

// `released` are the ranks that need not be told.
void NoteGiveUp(Stream& stream, Step step, const std::string& group, const RankSet& released);
// For any release.
void AcknowledgeGiveUp(Stream& stream, const Release& release);
void ForgetGiveUpsFrom(Stream& stream, Step first);
// The group has no ranks from `end` on any more.
void ForgetGiveUpsFromRank(Stream& stream, const std::string& group, Rank end);
void ForgetGiveUpsIf(Stream& stream, const std::function<bool(Step)>& is_void);

[[nodiscard]] bool IsUntold(const Stream& stream, Step step, const Consumer& consumer);
// The oldest that is not among `told`.
[[nodiscard]] std::optional<Step> FirstUntold(const Stream& stream, const Consumer& consumer,
                                              const std::set<Step>& told);
// False if the stream has forgotten which steps were given up after that one, which is untold.
[[nodiscard]] bool RemembersGiveUpsFrom(const Stream& stream, Step step, const Consumer& consumer);

}  // namespace sluice::core
