// A request takes a node tens of times more memory than its bytes on the wire, and does so before
// the ledger can judge it. So a client sends none that the nodes have no room to unpack.
#pragma once

#include "wire/control_messages.h"

namespace sluice::client {

[[nodiscard]] Status CheckItems(const wire::Request::What& request, const ClusterMap& map);

}  // namespace sluice::client
