// What a gateway may ask the ledger about streams and steps. Nothing here waits.
#pragma once

#include <optional>
#include <string>

#include "core/admission/waits.h"
#include "core/cluster/disk_copies.h"
#include "core/records/state.h"
#include "core/steps/runs.h"
#include "wire/control_messages.h"

namespace sluice::node {

// A step that it gives lasts until the ledger next changes.
class Lookups {
 public:
  explicit Lookups(const core::State& state) : state_(state) {}

  // The step that a request is about, or why there is none. It may have been freed.
  [[nodiscard]] Result<const core::StagedStep*> StagedStepFor(const wire::Begin& begin) const;
  [[nodiscard]] Result<const core::StagedStep*> StagedStepFor(const wire::Open& open,
                                                              std::uint32_t races_lost = 0) const;
  [[nodiscard]] Result<const core::StagedStep*> StagedStepFor(const wire::Observe& observe) const;
  [[nodiscard]] Result<const core::StagedStep*> StagedStepFor(const wire::Locate& locate) const;
  // Of a live step, or one that was just freed. 0 for any other.
  [[nodiscard]] std::uint64_t FingerprintOf(Generation generation) const;
  // Null if it has been freed.
  [[nodiscard]] const core::StagedStep* FindLive(Generation generation) const {
    return state_.FindStep(generation);
  }
  // The step that must get room before this open can end, and how long to leave it to readers to
  // make that room. It would be in vain if this one has yet to release the oldest step.
  [[nodiscard]] std::optional<std::pair<Generation, Duration>> RoomAwaitedBy(
      const wire::Open& open) const;

  // A step that a rewind has cut off and the group has given up, which this Next goes past.
  [[nodiscard]] std::optional<Step> GivenUpBeforeRewind(const wire::Open& open) const;
  // As in wire::Opened, for an open that has found that step.
  [[nodiscard]] std::vector<Step> EndedAmong(const wire::Open& open,
                                             const core::StagedStep& staged) const;
  // A Next gets no step before it has been told.
  [[nodiscard]] bool KnowsOfDoubt(const wire::Open& open, const core::StagedStep& staged) const;
  [[nodiscard]] std::uint32_t DeliveryFor(const wire::Open& open,
                                          const core::StagedStep& staged) const;
  [[nodiscard]] Status CheckLoss(Generation generation) const;
  [[nodiscard]] std::size_t CountSteps(const std::string& name) const;
  // For the ReplyRoom.
  [[nodiscard]] std::size_t LinesOfImage(const wire::ReadStream& read) const;

  // If the put's writer is fenced, or its run may not add to the step.
  [[nodiscard]] std::optional<core::Objection> ObjectionTo(const wire::Begin& begin) const;
  [[nodiscard]] std::optional<Step> StepToPinEarly(const wire::Open& open) const;
  // The answer to a Begin, if the step allows one now.
  [[nodiscard]] std::optional<wire::Reply::What> GrantFor(const core::StagedStep& staged,
                                                          const wire::Begin& begin) const;
  [[nodiscard]] Error NoRoom(const core::StagedStep& staged) const;
  [[nodiscard]] std::optional<Error> WhatToDeclare(const core::StagedStep& staged) const {
    return waits().WhatToDeclare(staged);
  }
  [[nodiscard]] wire::Opened OpenedOf(const core::StagedStep& staged,
                                      const Digest& known_declaration,
                                      const core::Layout& expected = {}) const;
  // Too long to be part of what any call may take.
  [[nodiscard]] bool HasLongDeclaration(const core::StagedStep& staged) const;
  // OpenedOf leaves it out. None if the step has ended since.
  [[nodiscard]] std::optional<Declaration> DeclarationOf(const wire::Opened& opened) const;
  [[nodiscard]] Error WhyUnfinished(const core::StagedStep& staged) const;

  [[nodiscard]] const core::Stream& StreamOf(const core::StagedStep& staged) const {
    return state_.streams.at(staged.stream);
  }

  // The stream has no step and no writer, or is unknown.
  [[nodiscard]] bool IsFinished(const std::string& name) const;
  [[nodiscard]] wire::StepList CompleteSteps(const std::string& name) const;
  [[nodiscard]] wire::StepList SkippedSteps(const wire::ListSteps& list) const;
  [[nodiscard]] wire::StreamImage ImageOf(const wire::ReadStream& read) const;
  [[nodiscard]] bool HasDeclaration(const Digest& digest) const {
    return state_.declarations.contains(digest);
  }
  [[nodiscard]] LogIndex EntryAwaited(const std::string& stream, core::Awaits awaits) const {
    return core::EntryAwaited(state_, stream, awaits);
  }

 private:
  [[nodiscard]] core::Waits& waits() const;
  [[nodiscard]] bool MustUseEveryHost() const;

  const core::State& state_;
  // Shared by all the puts that look at one state, since thousands may wait.
  mutable std::optional<core::Waits> waits_;
  mutable std::pair<LogIndex, std::uint64_t> waits_at_;
  mutable std::string holders_;  // Among many streams: as of that entry.
  mutable LogIndex holders_at_ = 0;
  mutable bool every_host_ = false;
  mutable std::pair<LogIndex, std::uint64_t> every_host_at_;
};

}  // namespace sluice::node
