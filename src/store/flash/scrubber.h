// Reads what is on flash before anyone needs it, so that rot is found while parity still covers it.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "store/flash/segment_files.h"

namespace sluice::store {

// A pass checks every fragment, oldest step first. Passes are gentle until anyone meets a sign of
// loss. From then on the device is suspect, and passes run flat out until one finds nothing new.
// Used only on the flash loop, but for Suspect.
class Scrubber {
 public:
  Scrubber(FragmentIndex& index, SegmentFiles& files, Duration period)
      : index_(index), files_(files), period_(period) {}

  // Thread-safe.
  [[nodiscard]] bool Suspect() const { return files_.signs_of_loss() != cleared_through_; }

  // Nothing if there is nothing to check.
  [[nodiscard]] std::optional<Instant> DueAt(Instant now);
  // Checks about as much as one usual read fetches.
  void Scrub();
  // After each Scrub, with the time for which it took the device.
  void Rest(Instant now, Duration took);

 private:
  struct Pass {
    std::uint64_t signs_of_loss = 0;  // As it began.
    std::optional<Generation> generation{};
    std::vector<FragmentId> queue{};  // Of that generation. The next is at the back.
  };

  // False at the end of the pass.
  [[nodiscard]] bool Refill(Pass& pass);

  FragmentIndex& index_;
  SegmentFiles& files_;
  const Duration period_;
  std::optional<Pass> pass_;
  std::optional<Instant> due_at_;                   // While the device is not suspect.
  std::atomic<std::uint64_t> cleared_through_ = 0;  // A count of signs of loss.
};

}  // namespace sluice::store
