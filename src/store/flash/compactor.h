// Gives back the room of dropped records that share a segment with live ones.
#pragma once

#include <map>
#include <optional>

#include "store/flash/segment_files.h"

namespace sluice::store {

// A segment is rewritten once half of it is dead, which at most doubles what is written. While
// spills lack room, so is one that wastes more than the ledger allows for. Used only on the flash
// loop.
class Compactor {
 public:
  Compactor(FragmentIndex& index, SegmentFiles& files) : index_(index), files_(files) {}

  // Nothing if no segment is worth it.
  [[nodiscard]] std::optional<Instant> DueAt(Instant now, bool room_is_short);
  // Tries to rewrite the most wasteful.
  void Compact(Instant now, bool room_is_short);

 private:
  struct Waste {
    double part = 0;  // Of the file.
    std::int64_t failures = 0;
  };

  FragmentIndex& index_;
  SegmentFiles& files_;
  std::map<SegmentNumber, Waste> waste_;
  std::optional<Instant> due_at_;  // While room is not short.
  Backoff backoff_;
};

}  // namespace sluice::store
