// What a reader has released, so that its Next neither passes over a step nor gives one twice.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/terms.h"
#include "sluice/subscription.h"

namespace sluice::client {

class OwnReleases {
 public:
  // Any release of a step before this is its own, or an earlier reader's. See
  // core/streams/read_marks.h.
  [[nodiscard]] Step known_to() const { return known_to_; }
  void AccountFor(Step end) { known_to_ = std::max(known_to_, end); }
  void NoteRewind(Step first) { known_to_ = std::min(known_to_, first); }

  // For a step that it had opened in that epoch.
  void NoteReleased(core::Epoch epoch, Step step);
  // False if that is too long ago.
  [[nodiscard]] bool Has(core::Epoch epoch, Step step) const;

 private:
  Step known_to_ = 0;
  core::Epoch epoch_ = 0;
  std::vector<StepRange> ranges_;  // The last few, of that epoch.
};

}  // namespace sluice::client
