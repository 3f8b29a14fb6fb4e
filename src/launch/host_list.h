// The list of founders that `sluice init` takes.
#pragma once

#include <string>
#include <vector>

#include "base/striping.h"

namespace sluice::launch {

struct HostList {
  std::vector<Address> addresses;
  std::vector<std::string> racks;  // One for each, or none.
};

// Addresses, perhaps in quotes, between blanks, commas, semicolons or line ends. `#` starts a
// comment. A host with no port takes `default_port`, unless that is 0. `rack=NAME` is for
// the hosts before it on its line, or if there are none, for those that follow.
[[nodiscard]] Result<HostList> ParseHostList(const std::string& text, std::uint16_t default_port);

}  // namespace sluice::launch
