// What a stream's record holds for admission. core/windows/ has its rules.
#pragma once

#include <optional>

#include "base/codec.h"
#include "protocol/commands.h"

namespace sluice::core {

// A step that small puts made larger than the usual reservation.
struct FineCut {
  std::uint64_t expected_bytes = 0;
  std::uint64_t stored_bytes = 0;
};

// A step's bytes, and the puts that it is cut into.
struct Load {
  std::uint64_t bytes = 0;
  std::uint64_t puts = 0;
  bool operator==(const Load&) const = default;
};

// What a stream's complete steps have cost the ledger, each with all that it refers to.
struct RecordSizes {
  std::uint64_t last = 0;
  std::uint64_t largest = 0;
};

struct StreamRoom {
  // As its newest step declares them. 0: not declared.
  std::uint32_t open_steps = 0;
  std::uint32_t puts_per_rank = 0;

  // What the estimate goes by: see windows/window.h.
  std::optional<StepSize> largest_to_come;  // As the import of the newest step said.
  std::optional<FineCut> fine_cut;          // Of the step that was completed last.
  std::optional<std::uint32_t> most_open;   // By one consumer at once, if that was over two.
  Load largest;  // Of the steps that were completed since its window last ended.
  std::optional<RecordSizes> records;  // Likewise, unless they were few.
  // Its largest step that has been declared under its quotas on memory, as they now are.
  std::uint64_t accepted_bytes = 0;

  // The part of its window that its steps fill, or that is kept free for it: see windows/grants.h.
  std::uint64_t granted_bytes = 0;
  std::uint64_t allowed_bytes = 0;  // Its steps pass no more than this on to its next ones.
  // When its producers were all lost, if it has had steps ever since, and whether that is long ago.
  LogIndex crashed_at = 0;
  bool floor_lapsed = false;

  // Its last step that a writer declared after passing over one that has no room: see
  // budget/line.h.
  Generation overtaker{};

  // Its parts of the state's `line`, `windows` and `unknown_sizes`.
  Unsaved<std::optional<Generation>> in_line;
  Unsaved<Load> counted;
  Unsaved<std::uint64_t> counted_records;
  Unsaved<bool> counted_as_unknown;
};

}  // namespace sluice::core
