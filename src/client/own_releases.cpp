#include "client/own_releases.h"

#include <utility>

namespace sluice::client {

void OwnReleases::NoteReleased(core::Epoch epoch, Step step) {
  constexpr std::size_t kMostRanges = 256;
  if (std::exchange(epoch_, epoch) != epoch) ranges_.clear();
  if (!ranges_.empty()) {
    auto& [first, last, stride] = ranges_.back();
    if (step > last && (first == last || step - last == stride)) {
      stride = step - std::exchange(last, step);
      return;
    }
  }
  if (ranges_.size() == kMostRanges) ranges_.erase(ranges_.begin());
  ranges_.push_back({step, step, 1});
}

bool OwnReleases::Has(core::Epoch epoch, Step step) const {
  return epoch == epoch_ && std::ranges::any_of(ranges_, [step](const StepRange& range) {
           return range.first <= step && step <= range.last &&
                  (step - range.first) % range.stride == 0;
         });
}

}  // namespace sluice::client
