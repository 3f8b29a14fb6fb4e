// The rewind with which an import replaces the steps that a cluster has lost.
#pragma once

#include <string>

#include "archive/verdicts.h"

namespace sluice::archive {

// The saved steps that had been released by the last export, and that a restore has rewound since.
[[nodiscard]] std::vector<Step> ReleasedAndRewound(const Lineage& lineage);

// Rewinds the stream to `lost`, or else to the first saved step that the cluster can neither give
// nor has freed, or else to its end, and gives that step. It refuses while an open stream's writer
// runs, and unless the folder has a sound copy of every step that the rewind would discard. If it
// `skips_gaps`, the folder may lack those that are lost or freed, or have damaged copies of them.
[[nodiscard]] Result<Step> RewindToRestore(StepImport::Context& context, const std::string& name,
                                           const Index::Stream& saved, const Verdicts& verdicts,
                                           std::optional<Step> lost, bool skips_gaps);

}  // namespace sluice::archive
