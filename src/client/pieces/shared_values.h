// Puts and gets of shared arrays, whose bytes go with the ledger's messages and not to the stores.
#pragma once

#include "client/pieces/pieces.h"
#include "protocol/terms.h"

namespace sluice::client {

// Moves the pieces of shared arrays from `pieces` into `values`.
[[nodiscard]] Status TakeShared(const Schema& schema, std::vector<Source>& pieces,
                                core::SharedValues& values);

// Fills the targets that are of shared arrays, and takes them off the list.
[[nodiscard]] Status GetShared(const Schema& schema, const core::SharedValues& values,
                               std::vector<Numbered<Target>>& targets);

}  // namespace sluice::client
