// Saved steps that a rewind has discarded. Nothing shows whether they were unwanted, or were lost
// and are about to be restored. So an export keeps them apart, and the operator says which.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "archive/records.h"
#include "wire/export_messages.h"

namespace sluice::archive {

// Whether a rewind that `record` has, and `entry` came before, reaches the step.
[[nodiscard]] bool WasRewound(Step step, const Index::Entry& entry, const core::Stream& record);

// Whether a rewind that came after `attempt`, and was no restore's, reaches the step.
[[nodiscard]] bool WasDiscarded(Step step, core::Attempt attempt, const core::Epochs& epochs);

// Whether the first such rewind found it aborted.
[[nodiscard]] bool WasAbortedAndRewound(Step step, core::Attempt attempt,
                                        const core::Stream& record);

// A restore's rewind keeps aborts, so such a number is in use although no writer has gone on.
[[nodiscard]] bool OutlastedRestore(const core::Stream& record, Step step);

// The attempt in which an import has put the step again, if no rewind has reached it since.
[[nodiscard]] std::optional<core::Attempt> ImportedAgainIn(const std::filesystem::path& folder,
                                                           const std::string& name,
                                                           const Index::Stream& saved,
                                                           const Index::Rewound& old,
                                                           const core::Stream& record);

// Moves those of `saved.steps` that have been rewound since the last export to `saved.rewound`, and
// moves back those that an import has restored. `record` is the image's.
void FollowRewinds(const std::filesystem::path& folder, const std::string& name,
                   Index::Stream& saved, const wire::StreamImage& image,
                   const core::Stream& record);

// The first rewound step that nothing has replaced, from `from` on.
[[nodiscard]] std::optional<Step> FirstToRestore(const Index::Stream& saved, Step from = 0);

// Adds the rewound steps that nothing has replaced to `saved.steps`. Given an attempt, it takes
// those that were put in it instead, in place of all steps from their first on. Unless they
// `may_mix`, it fails if they would then follow a step that was put since their rewind.
[[nodiscard]] Status TakeRewound(Index::Stream& saved, std::optional<core::Attempt> attempt,
                                 bool may_mix = false);

// Why a rewound step is not put after that one.
[[nodiscard]] Error WouldMix(Step follows);

// For a step that is put back after a rewind. Consumers are told of that, so each is due the step.
[[nodiscard]] Index::Entry DueAgain(const Index::Stream& saved, const Index::Entry& entry);

}  // namespace sluice::archive
