// A stream may have been rewound since its last export, and a writer may have gone on. These tell
// the folder's steps from that writer's, which have the same numbers.
#pragma once

#include <optional>
#include <string>

#include "archive/step_import.h"

namespace sluice::archive {

struct StreamNow {
  wire::StreamImage image;
  core::Stream record;
};

[[nodiscard]] Result<StreamNow> LookAtStream(const StepImport::Context& context,
                                             const std::string& name);

struct Lineage {
  const StepImport::Context& context;
  const std::string& name;
  const Index::Stream& saved;
  const StreamNow& now;

  // If a rewind has discarded that saved step since the cluster last had it: from which number on.
  [[nodiscard]] std::optional<Step> DiscardedFrom(Step step) const;

  struct Mixture {
    Step saved = 0;    // Would be put,
    Step follows = 0;  // after this one of a later attempt.
  };
  [[nodiscard]] std::optional<Mixture> FirstMixture() const;
};

}  // namespace sluice::archive
