// What it means for each step that some nodes do not answer.
#pragma once

#include "core/state.h"
#include "sluice/cluster_status.h"

namespace sluice::node {

// Sets each step's `absent_nodes` and `stranded`. `status` is of `state`, and has its nodes' `up`.
void NoteAbsences(const core::State& state, ClusterStatus& status);

}  // namespace sluice::node
