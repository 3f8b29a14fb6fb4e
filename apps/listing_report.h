// What `sluice ls` prints. See docs/command-line.md.
#pragma once

#include <string>

#include "wire/history_messages.h"

namespace sluice::cli {

[[nodiscard]] std::string ListingText(const wire::ListStreams& wanted,
                                      const wire::StreamListing& listing);
// One line. Bytes of a name that are not UTF-8 become U+FFFD.
[[nodiscard]] std::string ListingJson(const wire::ListStreams& wanted,
                                      const wire::StreamListing& listing);

}  // namespace sluice::cli
