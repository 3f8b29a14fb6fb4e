// Gets from puts that are in batches.
#pragma once

#include <initializer_list>

#include "protocol/plan.h"
#include "transfer/jobs/transfer.h"

namespace sluice::client {

// The job has the puts of these plans, one after the other, and its parts count from each put's
// start. Afterwards it has each placement once, and the parts count from the start of the stripes.
void ShareStripes(transfer::GetJob& job, std::initializer_list<const core::Plan*> plans);

}  // namespace sluice::client
