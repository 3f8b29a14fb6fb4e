// A request takes a node tens of times more memory than its bytes on the wire, and does so before
// the ledger can judge it. So a client sends none that the nodes have no room to unpack.
#pragma once

#include "wire/control_messages.h"

namespace sluice::client {

// The boxes or arrays that it brings to the ledger.
[[nodiscard]] std::size_t ItemsOf(const wire::Request::What& request);
[[nodiscard]] Status CheckSize(std::size_t items, std::size_t encoded_bytes, const ClusterMap& map);

}  // namespace sluice::client
