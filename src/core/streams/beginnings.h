// What came before the first step that the ledger sees of a stream, if it may lack streams.
//
// | The stream's writers                | If it knows others  | If it knows none from before    |
// |-------------------------------------|---------------------|---------------------------------|
// | Say its first step, and begin there | Nothing             | Nothing                         |
// | Say it, and begin later             | Those between       | Those between                   |
// | Say nothing, and rewind it first    | All from step 0     | All from step 0                 |
// | Say nothing                         | Nothing: it is new  | All from step 0                 |
#pragma once

#include "core/state.h"

namespace sluice::core {

// A writer says where the stream began. The lowest that any has said stands.
void NoteFirstStep(Stream& stream, std::optional<Step> first);

// For a step that is about to be declared, or with none, a stream that is closed.
void NoteBeginning(const State& state, Stream& stream, std::optional<Step> step);

}  // namespace sluice::core
