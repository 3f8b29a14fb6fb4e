#include "client/states/fixed_steps.h"

#include <algorithm>

namespace sluice::client {

FixedSteps::Knowledge FixedSteps::KnowledgeOf(Step step) const {
  if (const auto notes = steps_.find(step); notes != steps_.end()) return notes->second.knowledge;
  return last_closed_ && step <= *last_closed_ ? Knowledge::kInDoubt : Knowledge::kUnasked;
}

FixedSteps::Notes& FixedSteps::NotesOf(Step step) {
  // A writer may never hear that a step has ended. To forget one costs at most a round trip.
  constexpr std::size_t kMostSteps = 1024;
  if (steps_.size() >= kMostSteps && !steps_.contains(step)) {
    const auto oldest =
        std::ranges::find(steps_, false, [](const auto& notes) { return notes.second.is_owed; });
    if (oldest != steps_.end()) Close(oldest->first);
  }
  first_ = first_.value_or(step);
  return steps_.try_emplace(step, Notes{KnowledgeOf(step)}).first->second;
}

LogIndex FixedSteps::WhenToList(Step step, LogIndex opened_at) const {
  const Knowledge knowledge = KnowledgeOf(step);
  if (knowledge == Knowledge::kKnown) return 0;
  return knowledge == Knowledge::kInDoubt ? core::kWhenApplied : opened_at;
}

void FixedSteps::Learn(Step step, std::optional<wire::RankPuts> listed) {
  Notes& notes = NotesOf(step);
  notes.knowledge = Knowledge::kKnown;
  if (!listed) notes.holds = {};
  notes.holds.listed = std::move(listed);
}

void FixedSteps::Doubt(Step step) { NotesOf(step).knowledge = Knowledge::kInDoubt; }

const StepHolds& FixedSteps::HoldsOf(Step step) const {
  static const StepHolds nothing;
  const auto notes = steps_.find(step);
  return notes != steps_.end() ? notes->second.holds : nothing;
}

void FixedSteps::NoteSaved(Step step, const FixedGroup& pieces, std::uint64_t layout) {
  NotesOf(step).holds.Note(pieces, layout);
}

void FixedSteps::NoteDebt(Step step, CutPlan::Debt debt) {
  if (debt != CutPlan::Debt::kAsBefore) NotesOf(step).is_owed = debt == CutPlan::Debt::kOwed;
}

void FixedSteps::Close(Step step) {
  steps_.erase(step);
  last_closed_ = std::max(last_closed_.value_or(step), step);
}

void FixedSteps::NoteSealed(Step step) {
  Close(step);
  std::erase_if(omissions_, [&](const Omission& omission) { return omission.step < step; });
}

bool FixedSteps::HasOpen(Step first, Step end) const {
  const auto notes = steps_.lower_bound(first);
  return notes != steps_.end() && notes->first < end;
}

std::optional<Step> FixedSteps::FirstOwed() const {
  const auto owed =
      std::ranges::find(steps_, true, [](const auto& notes) { return notes.second.is_owed; });
  return owed != steps_.end() ? std::optional(owed->first) : std::nullopt;
}

}  // namespace sluice::client
