// What `sluice ls` shows, from a node's own copy of the ledger.
#pragma once

#include "core/records/state.h"
#include "wire/history_messages.h"

namespace sluice::node {

// A dormant stream is.
[[nodiscard]] Status CheckStreamIsKnown(const core::State& state, const std::string& name);
[[nodiscard]] Result<wire::StreamListing> ListingOf(const core::State& state,
                                                    const wire::ListStreams& wanted);

}  // namespace sluice::node
