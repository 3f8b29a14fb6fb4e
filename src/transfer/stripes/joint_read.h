// Small reads of many fragments on one node, as one request. A reader that cuts across thousands of
// puts wants a little of each, and a request costs more than those bytes do.
#pragma once

#include "transfer/stripes/read_bundles.h"

namespace sluice::transfer {

// Whether the read may go with others. The node then gathers it, however dense it is.
[[nodiscard]] bool Joinable(const FragmentRead& read);

// Moves as many reads as one request can take out of a bundle. None, if too few are joinable.
// A request is for packed fragments or for raw ones.
[[nodiscard]] ReadBundles::Bundle TakeJoint(ReadBundles::Bundle& bundle, bool packed);

[[nodiscard]] wire::ReadSelection JointSelection(Generation generation,
                                                 const ReadBundles::Bundle& reads);
void CopyFromJoint(const ReadBundles::Bundle& reads, ByteView selection);

}  // namespace sluice::transfer
