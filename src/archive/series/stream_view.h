// What the cluster knows of an archive's stream, at one moment.
#pragma once

#include "archive/crew.h"
#include "archive/series/step_log.h"
#include "core/records/stream.h"
#include "wire/export_messages.h"

namespace sluice::archive {

struct StreamView {
  StepLog::Identity identity;
  wire::StreamImage image;
  core::Stream record;  // See core/streams/portable.h.

  [[nodiscard]] static Result<StreamView> Of(const std::string& stream, const Connected& connected,
                                             Timeout patience);

  [[nodiscard]] const wire::StepImage* FindLive(Step step) const;
  // The first number from `step` on that the stream has a step of, live or freed.
  [[nodiscard]] std::optional<Step> FirstUsedFrom(Step step) const;
  // The same, but for those that were aborted or given up.
  [[nodiscard]] std::optional<Step> FirstOfferedFrom(Step step) const;
  // Where a model began to put steps, leaving out false starts that came to nothing.
  [[nodiscard]] std::optional<Step> FirstWritten() const;
  // Whether a step may have been put between two that an archive has.
  [[nodiscard]] bool MayHaveUsedBetween(Step earlier, Step later) const;
  // Its beat is 0 if no archive has claimed the group.
  [[nodiscard]] core::GroupClaim ClaimOn(const std::string& group) const;
};

}  // namespace sluice::archive
