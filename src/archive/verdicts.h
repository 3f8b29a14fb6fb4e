// What an import does with each saved step. That is judged from the stream's record in the cluster,
// before anything changes there.
#pragma once

#include <map>
#include <optional>

#include "archive/archive.h"
#include "archive/lineage.h"

namespace sluice::archive {

struct Verdicts {
  // A rewind has discarded the saved steps from `first` on, and the import may not undo it.
  struct Discarded {
    Step first = 0;
    Error advice;
  };
  enum class End : std::uint8_t { kFreed, kAborted, kAbortedAsGap };

  std::optional<Discarded> discarded{};
  std::map<Step, End> ended{};      // The cluster had these very steps, and is done with them.
  std::map<Step, Error> aborted{};  // Before a rewind, which may or may not be meant to undo that.
  std::optional<Step> for_observers{};  // It stayed only for them, and the cluster has lost it.
  std::optional<Lineage::Mixture> mixture{};
  core::StepSet unsaved{};  // The cluster has lost these, and the folder does not have them either.
  // It may have had steps from here on that neither has, and only the model knows.
  std::optional<Step> unknown_from{};
  bool was_reopened = false;  // Since the export had it closed, and before a salvage.
  bool was_closed = false;    // When the cluster lost steps, all of which the folder brings back.
  bool began_with_folder = false;  // An earlier import has given the stream its record.
  bool is_of_other_run = false;    // The import stops at its first step, and must change nothing.
  bool is_own = false;             // As in Lineage.
  std::optional<Step> outdated_from{};  // Likewise. Only a restore's rewind can do away with those.
  bool is_closed = false;  // As the import began. A writer that it still has counts as dead.
};

// Fails with kConflict if nothing of the stream may be imported.
[[nodiscard]] Result<Verdicts> Judge(const Lineage& lineage, const ImportChoices& choices);

// Whether it was an import that aborted the step, since it could not finish it.
[[nodiscard]] bool WasAbortedAsGap(const core::Stream& record, Step step);

}  // namespace sluice::archive
