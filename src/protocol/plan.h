// The ledger's answer to a reader that asks where boxes are.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/checksum.h"
#include "base/striping.h"
#include "protocol/layout.h"

namespace sluice::core {

// Where the wanted boxes of a step are stored. It names only the puts that they touch.
struct Plan {
  struct Match {
    std::uint32_t wanted = 0;  // index into the wanted layout
    std::uint32_t put = 0;     // index into `puts`
    Patch stored;              // The whole of that put's patch.
  };
  // Where the matches of one wanted patch go on. Only nodes read it.
  struct Bookmark {
    std::uint64_t tiling = 0;
    std::uint32_t place = 0;
  };
  struct Rest {
    std::uint32_t wanted = 0;  // The first patch that may have more matches.
    Bookmark from{};
  };
  Generation generation{};
  std::vector<Placement> puts;
  std::vector<Match> matches;  // In order of `wanted`.
  // Of each put, if they have so many boxes that the reader should keep `matches` for next time.
  std::vector<Digest> layouts{};
  bool as_before = false;  // The puts have the layouts that the reader named. No matches are sent.
  bool on_flash = false;   // Some of the step has left memory.
  std::optional<Rest> rest{};  // If this is not the last page.
  bool afresh =
      false;  // The bookmark no longer holds, so the first patch has all its matches again.
  // Of each put in its placement's stripes, if any is in a batch. Puts may then have the same
  // placement, and a patch's offset counts from this.
  std::vector<std::uint64_t> starts{};

  // Safe on any input.
  [[nodiscard]] std::uint64_t StartOf(std::size_t put) const {
    return put < starts.size() ? std::min(starts[put], kMaxPutBytes) : 0;
  }
};

}  // namespace sluice::core
