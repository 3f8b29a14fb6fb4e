#include "core/streams/beginnings.h"
#include "migration/rules.h"

namespace sluice::migration {

// Releases before 0.5.0 did not list what a salvage dropped, and 0.5.0 took that for an empty list.
// Where the record of groups went too, no release could have known.
void NoteUnlistedLoss(const old::core::Stream& /*was*/, core::Stream& stream) {
  if (!core::AwaitsWriter(stream) || stream.news.groups_lost_in) return;
  core::Loss& loss = stream.loss.value();
  loss.lacks_list = !loss.listed_from && loss.dropped.empty() && !loss.is_of_gaps;
}

}  // namespace sluice::migration
