// What a reader can account for of its consumer's reads. See core/streams/read_marks.h.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "base/basics.h"
#include "protocol/terms.h"
#include "sluice/model.h"

namespace sluice::client {

class KnownReads {
 public:
  // For a step that the reader has had, or that an earlier one had before it began.
  void Add(Step step);
  // The consumer's marks, as of that entry.
  void See(std::vector<Step> marks, LogIndex at);
  // What earlier readers have read, with the marks first. The ledger's entries may be numbered
  // anew.
  void Inherit(const std::vector<Step>& read, const std::optional<core::DiscardedMarks>& discarded);
  // A salvage numbers them anew, and may bring back marks that had gone. These take those of
  // earlier readers for known, and those of steps that are in doubt. All others are compared as
  // before.
  void GoOnAfterSalvage(const std::vector<Step>& read);
  void Doubt(const std::vector<Step>& read, Step first);
  void ForgetFrom(Step first);
  // Once the reader has heard of all rewinds up to the `present` attempt: what those have set
  // aside.
  void SeeDiscarded(const std::optional<core::DiscardedMarks>& marks, core::Attempt present);

  [[nodiscard]] const std::vector<Step>& seen() const { return seen_; }
  // A step that another reader has had instead.
  [[nodiscard]] std::optional<Step> lacked() const { return lacked_; }

 private:
  // First and last, sorted. Beyond many of them, it takes the lowest gaps for its own.
  using Runs = std::vector<std::pair<Step, Step>>;

  [[nodiscard]] static bool Has(const Runs& runs, Step step);
  void NoteLacked(Step step);

  Runs had_;
  std::vector<Runs> had_before_rewinds_;  // Until SeeDiscarded.
  Step inherited_end_ = 0;
  core::Attempt first_uncompared_ = 0;  // Of the attempts whose marks were set aside.
  std::vector<Step> seen_;
  LogIndex seen_at_ = 0;
  std::optional<Step> lacked_;
};

}  // namespace sluice::client
