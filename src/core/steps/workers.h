// A group of workers: a subscriber of one rank, whose steps each go to one of its readers.
//
// A worker's pin is its claim, so the step is free again once its lease lapses or it drops the
// step. Until another takes the step, that worker may still read and release it.
//
// A worker passes over a step that has reached one of its limits. Such a step is set aside: the
// group still holds it, and a worker with wider limits takes it. The ledger has no clock, so a
// worker's client ends the pin when its time is up.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "core/records/state.h"

namespace sluice::core {

// For a subscriber of one rank. What its reader has open counts as dropped.
void TurnIntoWorkers(State& state, Stream& stream, const std::string& group);
// Refuses a worker of any other group, and any other reader of this kind.
[[nodiscard]] Status CheckRole(const std::string& name, const Stream& stream,
                               const std::string& group, bool is_worker);

// One Next of a worker.
struct Applicant {
  const Consumer& consumer;
  Token token{};
  SessionId session{};
  const std::set<Step>& opened;  // By this worker, and not released.
  const std::set<Step>& told_incomplete;
  bool stands_by = true;  // Its stream does not end while another worker could drop a step.
  std::uint32_t races_lost = 0;
  const std::set<Step>* dropped = nullptr;  // Those of `opened` that it has let go of.
  WorkerLimits limits{};
  std::span<const Token> doubted{};  // Its pins from before a loss, which are not in `opened`.
};
// As NextToRead, among the steps that no other open has. In place of the stream's end, it gives
// kConflict, with a step, if one is set aside, or the worker has dropped one that no other has
// taken.
[[nodiscard]] Result<const StagedStep*> NextToTake(const State& state, const std::string& name,
                                                   const Stream& stream,
                                                   const Applicant& applicant);
// By the limits of the workers that had them last.
[[nodiscard]] std::vector<Step> StepsSetAside(const State& state, const Stream& stream,
                                              const std::string& group);
// A salvage may have gone back to the claim of a worker that had the step before this one.
void RestoreLostClaim(State& state, Stream& stream, StagedStep& staged, const Pin& pin);
// Refuses a pin if another open has the step or, unless it `takes`, has had it since.
[[nodiscard]] Status CheckMayPin(const Stream& stream, const StagedStep& staged, const Pin& pin);

// Before a pin is added. False if it comes too late, and must do nothing.
[[nodiscard]] bool TryClaim(const State& state, Stream& stream, const StagedStep& staged,
                            const Pin& pin);
// The worker that has pinned the complete step may have it from now on.
void NoteHandedToWorker(Stream& stream, const StagedStep& staged, const std::string& group);
// Whether the same open has pinned the step again since the pin that this ends.
[[nodiscard]] bool IsOvertaken(const Stream& stream, const Unpin& unpin);
void NoteOverrun(Stream& stream, const Pin& pin);
// The open never gave the step to its program.
void NoteUnseen(Stream& stream, Step step, const std::string& group, Token token);
// Refuses the release of a worker from which another has taken the step, also once it is freed.
[[nodiscard]] Status CheckNotTaken(const State& state, const std::string& name,
                                   const Stream& stream, const Release& release);
// The group holds the step no more.
void EndClaim(Workers& workers, Step step);
void ForgetDeliveriesFrom(Workers& workers, Step first);

// How many workers may have had the step. For any other group, 1 if a rank has opened it.
[[nodiscard]] std::uint32_t DeliveriesOf(const State& state, const StagedStep& staged,
                                         const std::string& group);
// For a step that an export takes, and that an import brings, perhaps from several exports.
void DescribeDeliveries(const State& state, const StagedStep& staged, const std::string& group,
                        GroupReleases& progress);
void NoteEarlierDeliveries(const State& state, Stream& stream, const StagedStep& staged,
                           const std::string& group, const GroupReleases& progress);

}  // namespace sluice::core
