// The claims of archives on their groups. See protocol/claim_commands.h.
#pragma once

#include "core/rules/rules.h"

namespace sluice::core {

[[nodiscard]] Status Apply(StreamContext& context, const ClaimGroup& command);

}  // namespace sluice::core
