// What `sluice history` prints. See docs/stalls.md.
#pragma once

#include <string>

#include "wire/history_messages.h"

namespace sluice::cli {

[[nodiscard]] std::string HistoryText(const std::string& stream,
                                      const wire::StreamHistory& history);
// One line. Bytes of a name that are not UTF-8 become U+FFFD.
[[nodiscard]] std::string HistoryJson(const std::string& stream,
                                      const wire::StreamHistory& history);

}  // namespace sluice::cli
