// Which folder, and which process, a consumer group of `sluice archive` belongs to. The ledger only
// keeps the newest word on that. See archive/series/tenure.h.
#pragma once

#include <string>

#include "protocol/terms.h"

namespace sluice::core {

struct GroupClaim {
  static constexpr std::size_t kMaxPathBytes = 512;

  std::uint64_t folder = 0;   // As in its catalog.
  std::string path{};         // Or the end of it.
  bool binds = false;         // The stream's next steps are due to that folder.
  std::uint64_t process = 0;  // Drawn at random.
  std::uint64_t process_table = 0;
  std::uint32_t pid = 0;   // In that table. 0 once the process has left.
  std::uint64_t beat = 0;  // Grows with each claim of the group.

  bool operator==(const GroupClaim&) const = default;
};

// Refused if another process has claimed the group since the beat that the caller has seen.
struct ClaimGroup {
  std::string group;
  GroupClaim claim;
  std::uint64_t seen_beat = 0;
};

}  // namespace sluice::core
