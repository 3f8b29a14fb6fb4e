// The list of founders that `sluice init` takes.
#pragma once

#include <string>
#include <vector>

#include "base/striping.h"

namespace sluice::launch {

// Addresses, perhaps in quotes, between blanks, commas, semicolons or line ends. `#` starts a
// comment. A host with no port takes `default_port`, unless that is 0.
[[nodiscard]] Result<std::vector<Address>> ParseHostList(const std::string& text,
                                                         std::uint16_t default_port);

}  // namespace sluice::launch
