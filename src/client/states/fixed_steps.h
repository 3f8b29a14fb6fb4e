// What a writer knows of the fixed arrays in the steps that it has yet to seal.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/states/fixed_cuts.h"
#include "client/states/unsaved_puts.h"

namespace sluice::client {

class FixedSteps {
 public:
  // A piece of a failed call that the part does not have.
  struct Omission {
    Step step = 0;
    std::string array;
    std::uint64_t place = 0;
    // If the call was refused. Otherwise it never learnt which arrays are fixed.
    std::shared_ptr<const UnsavedPuts::Notice> refusal{};
  };

  // For a step with fixed arrays that a call has come to.
  void Open(Step step) { NotesOf(step); }
  // For wire::Begin::lists_if_declared_by.
  [[nodiscard]] LogIndex WhenToList(Step step, LogIndex opened_at) const;
  void Learn(Step step, std::optional<wire::RankPuts> listed);
  // The step may have a put that this writer does not know of.
  void Doubt(Step step);
  [[nodiscard]] const StepHolds& HoldsOf(Step step) const;

  void NoteSaved(Step step, const FixedGroup& pieces, std::uint64_t layout);
  void NoteDebt(Step step, CutPlan::Debt debt);
  // It has sealed the step, or that has ended.
  void Close(Step step);
  void NoteSealed(Step step);
  // Whether it has come to a step from `first` up to `end`, and not closed that.
  [[nodiscard]] bool HasOpen(Step first, Step end) const;
  [[nodiscard]] std::optional<Step> FirstOwed() const;
  [[nodiscard]] std::optional<Step> first() const { return first_; }

  void NoteOmitted(Omission omission) { omissions_.push_back(std::move(omission)); }
  [[nodiscard]] const std::vector<Omission>& omissions() const { return omissions_; }

 private:
  enum class Knowledge : std::uint8_t { kUnasked, kKnown, kInDoubt };
  struct Notes {
    Knowledge knowledge = Knowledge::kUnasked;
    StepHolds holds{};
    bool is_owed = false;
  };

  [[nodiscard]] Knowledge KnowledgeOf(Step step) const;
  Notes& NotesOf(Step step);

  std::map<Step, Notes> steps_;
  std::optional<Step> first_;        // That it came to.
  std::optional<Step> last_closed_;  // The highest. Only the ledger knows what such steps have.
  std::vector<Omission> omissions_;
};

// All that a writer keeps for its fixed arrays.
struct FixedState {
  FixedPart part{};
  FixedSteps steps{};
  bool keeps = true;          // An import does not, since its steps each bring their own.
  bool counts = true;         // Until the ledger has the counts of this attempt.
  std::uint64_t version = 1;  // A call that was cut at another must be cut again.
  // For one that keeps none: the hash of what another writer has put of the step that it seals.
  std::uint64_t put_by_another = 0;
};

}  // namespace sluice::client
