// What an archive makes sure of before it becomes a consumer, so that it frees no step which
// another program is due.
#pragma once

#include "archive/series/catalog.h"
#include "archive/series/follow.h"
#include "archive/series/stream_view.h"

namespace sluice::archive {

// Fails if the group has a subscription that is not an archive's.
[[nodiscard]] Status CheckGroupIsFree(const Catalog& catalog, const std::string& group,
                                      const StreamView& view);
// Fails if the group is new, and would free unsaved a step that was waiting for its first
// subscriber when the command was given.
[[nodiscard]] Status CheckTakesBacklog(const Recipe& recipe, const FollowChoices& choices,
                                       const StreamView& view, const Client& client,
                                       Timeout patience);
// The live steps that another subscriber has read, or is sure to.
[[nodiscard]] Result<core::StepSet> StepsDueToOthers(const std::string& stream,
                                                     const std::string& group, const Client& client,
                                                     Timeout patience);
[[nodiscard]] Error FreesBacklog(const Recipe& recipe, const std::string& group, Step step);

}  // namespace sluice::archive
