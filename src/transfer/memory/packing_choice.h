// Decides which of a client's fragments are packed. See journal/packing.md.
//
// While requests stand in a queue on their way, the link has work, and the time that packing takes
// is free. Once the queue runs short, the ranks are the limit, and raw fragments cost them less. So
// the share that is packed follows the queue, and a few ranks on a fast link settle on a mixture.
#pragma once

#include <optional>

#include "transfer/jobs/transfer.h"

namespace sluice::transfer {

class PackingChoice {
 public:
  // How much longer a fragment has taken to reach another host than the quickest request does.
  void NoteQueued(Duration queued);

  // Whether to try packing the next data fragment.
  [[nodiscard]] bool TryNext(Packing packing);
  void NoteTried(bool packed);

  // Whether fragments are being packed at present.
  [[nodiscard]] bool Active(Packing packing) const;

 private:
  [[nodiscard]] double ShareFor(Packing packing) const;

  std::optional<Duration> queued_;  // A moving average.
  double owed_ = 0;                 // Of a fragment, by the shares so far.
  std::uint32_t misses_ = 0;        // The latest tries that all left their fragments raw.
  std::uint32_t passed_ = 0;        // Fragments since the last try.
};

}  // namespace sluice::transfer
