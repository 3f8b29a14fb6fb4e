#include "core/records/evictable_steps.h"

namespace sluice::core {

void EvictableSteps::Note(Generation generation, const Share& before, const Share& after) {
  const Nodes change{int{after.evictable()} - int{before.evictable()},
                     int{after.evicted > 0} - int{before.evicted > 0}};
  if (change == Nodes{}) return;
  Nodes& nodes = nodes_[generation];
  order_.erase({nodes.evicted > 0, generation});
  nodes.evictable += change.evictable;
  nodes.evicted += change.evicted;
  if (nodes.evictable > 0) order_.emplace(nodes.evicted > 0, generation);
  if (nodes == Nodes{}) nodes_.erase(generation);
}

}  // namespace sluice::core
