// What an export or an import is shown of a stream.
#pragma once

#include "core/records/state.h"
#include "wire/export_messages.h"

namespace sluice::node {

[[nodiscard]] wire::StreamImage ImageOf(const core::State& state, const wire::ReadStream& request);

}  // namespace sluice::node
