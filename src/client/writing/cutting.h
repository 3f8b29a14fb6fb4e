// Gives a call the fixed pieces that it is to put. states/fixed_cuts.h decides which.
#pragma once

#include <vector>

#include "client/states/states.h"

namespace sluice::client {

// Has the writer keep the call's fixed pieces. It does so once, as soon as the schema is known.
[[nodiscard]] Status KeepFixed(WriterState& writer, PutCall& call);

// For a call that has its schema and no contents. It does that, takes the shared values out of the
// pieces, and cuts the call as if the earlier ones will succeed and the step has no others.
[[nodiscard]] Status CutFirst(WriterState& writer, PutCall& call);

// For a call that has its contents. It cuts that again, if the writer has learnt something since.
// The result has the repeats that must be saved first, after which the call is NoteCut.
[[nodiscard]] Result<std::vector<PutCall>> CutAgain(WriterState& writer, PutCall& call);
void NoteCut(const WriterState& writer, PutCall& call);

// Whether the ledger's list may show that the call is part of another put.
[[nodiscard]] bool MayBeCutOtherwise(const WriterState& writer, const PutCall& call);

// Fails if the seal would leave out fixed pieces that a failed call was given.
[[nodiscard]] Status CheckNoneOmitted(const WriterState& writer, const PutCall& seal);

}  // namespace sluice::client
