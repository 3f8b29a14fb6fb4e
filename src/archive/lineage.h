// A stream may have been rewound since its last export, and a writer may have gone on. These tell
// the folder's steps from that writer's, which have the same numbers.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "archive/step_import.h"

namespace sluice::archive {

// As in wire::ImportStream.
[[nodiscard]] std::uint64_t SourceOf(const Index::Stream& saved);

// Those of a stream that takes the saved record for its own.
[[nodiscard]] std::vector<core::Ancestor> AncestorsAfterImport(const Index::Stream& saved);

struct StreamNow {
  wire::StreamImage image;
  core::Stream record;
  // What the cluster was called before it accepted a loss, if the stream is from then.
  std::vector<std::string> earlier_names{};
};

[[nodiscard]] Result<StreamNow> LookAtStream(const StepImport::Context& context,
                                             const std::string& name, const Index::Stream& saved);

// If that one of `saved.steps` has been taken from the rewound ones.
[[nodiscard]] const Index::Rewound* FindRewound(const Index::Stream& saved, Step step);

struct Lineage {
  const StepImport::Context& context;
  const std::string& name;
  const Index::Stream& saved;
  const StreamNow& now;

  // Whether this cluster exported it, or an earlier founding from which it has the stream.
  [[nodiscard]] bool IsOwn() const;
  // The saved record's attempt, or the last before it if the cluster has lost the later ones.
  [[nodiscard]] core::Attempt KnownAttempt() const;
  // The first step that the rewinds which began those have discarded, if there are any.
  [[nodiscard]] std::optional<Step> RewoundUnknownFrom() const;
  // The first number from there on under which the cluster still has a step from before them, or
  // has freed one where the folder has not.
  [[nodiscard]] std::optional<Step> FirstOutdated() const;
  // Whether that saved step came after them, and no import has brought it.
  [[nodiscard]] bool NeverHad(Step step) const;

  // The attempt in which the stream took the saved record for its own, if it did.
  [[nodiscard]] std::optional<core::Attempt> BeganIn() const;
  // The last attempt in which the cluster is known to have had that saved step.
  [[nodiscard]] std::optional<core::Attempt> HadIn(Step step) const;
  // The attempt that began with the first rewind to have discarded it since. A restore's counts
  // only where a writer went on.
  [[nodiscard]] std::optional<core::Attempt> DiscardedAt(Step step) const;
  // If any rewind has discarded it since, here or before the export: from which number on.
  [[nodiscard]] std::optional<Step> DiscardedFrom(Step step) const;
  // Whether it was aborted, before a rewind ended that, here or before the export.
  [[nodiscard]] bool WasAborted(Step step) const;

  [[nodiscard]] bool WasImportedAndForgotten() const;
  // Whether the folder is a stranger to the stream, which has used its first step's number.
  [[nodiscard]] bool IsOfOtherRun() const;
  // If it is a stranger: a number that a writer has used here, and that its record has freed.
  [[nodiscard]] std::optional<Step> UsedByBoth() const;

  struct Mixture {
    Step saved = 0;    // Would be put,
    Step follows = 0;  // after this one of a later attempt.
  };
  [[nodiscard]] std::optional<Mixture> FirstMixture() const;
};

}  // namespace sluice::archive
