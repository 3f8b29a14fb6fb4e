// The ledger's answer to a reader that asks where boxes are.
#pragma once

#include <vector>

#include "base/checksum.h"
#include "base/striping.h"
#include "migration/v2/protocol/layout.h"

namespace sluice::migration::v2 {

// Where the wanted boxes of a buffer are stored. It names only the puts that they touch.
struct Plan {
  struct Match {
    std::uint32_t wanted = 0;  // index into the wanted layout
    std::uint32_t put = 0;     // index into `puts`
    Patch stored;              // The whole of that put's patch.
  };
  Generation generation{};
  std::vector<Placement> puts;
  std::vector<Match> matches;  // In order of `wanted`.
  // Of each put, if they have so many boxes that the reader should keep `matches` for next time.
  std::vector<Digest> layouts{};
  bool as_before = false;  // The puts have the layouts that the reader named. No matches are sent.
  bool on_flash = false;   // Some of the buffer has left memory.
};

}  // namespace sluice::migration::v2
