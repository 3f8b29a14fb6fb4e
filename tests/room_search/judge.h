// Judges a state by what is stored in it. It shares no code with admission.
#pragma once

#include "room_search/site.h"

namespace sluice::test::room {

// Names a step that readers need, and whose ranks wait although it fits the live nodes and its cap,
// beside what is stored, the other needed steps, and a step of each other stream.
//
// A state is `settled` if nothing has moved for long. Then what could be on flash must be there.
[[nodiscard]] std::string NeedlessWait(const Plan& plan, const Site& site, bool settled);

// Names a node that holds more than its memory.
[[nodiscard]] std::string Overdraft(const core::State& state);

}  // namespace sluice::test::room
