// Chooses what goes into the next segment, and when it is written.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "store/flash/pacing.h"
#include "store/flash/segment_files.h"

namespace sluice::store {

// Used only on the flash loop.
class Spiller {
 public:
  Spiller(FragmentIndex& index, SegmentFiles& files, io::Loop& loop)
      : index_(index), files_(files), loop_(loop) {}

  // Nothing if there is nothing to spill.
  [[nodiscard]] std::optional<Instant> DueAt();
  // Tries to write one segment. False if flash is too full for the next record.
  [[nodiscard]] bool Spill();
  // From any thread. There is something to spill, and the last try found flash full or failing.
  [[nodiscard]] bool Blocked() const { return blocked_; }

 private:
  // False once the segment is full.
  [[nodiscard]] bool Pack(Generation generation, SegmentBuilder& segment);
  void Enqueue(Generation generation);

  FragmentIndex& index_;
  SegmentFiles& files_;
  io::Loop& loop_;
  std::vector<FragmentId> queue_;  // Of one generation. The next is at the back.
  std::optional<Instant> waiting_since_;
  Backoff backoff_;
  std::atomic<bool> blocked_ = false;
};

}  // namespace sluice::store
