// Release 0.3.0 kept which groups had been handed a step in one mask.
#include "migration/rules.h"

namespace sluice::migration {

void NameContacts(const old::core::State& was, core::State& state) {
  for (const auto& [from, to] :
       {std::pair(&was.buffers, &state.steps), std::pair(&was.remembered, &state.remembered)}) {
    for (const auto& [generation, old_step] : *from) {
      auto& groups = to->at(Generation{static_cast<std::uint64_t>(generation)}).holders.groups;
      for (std::size_t place = 0; place < groups.size(); ++place) {
        const bool handed = ((old_step.handed_to >> place) & 1U) != 0;
        if (handed) groups[place].contact = core::Contact::kHanded;
      }
    }
  }
}

}  // namespace sluice::migration
