// Commands that would undo or follow whatever they find, and so must find nothing newer than their
// sender saw. One that does is refused, and a caller that is still there looks again.
//
// Producers that are running would have a rewind refused every time. So the refusal holds them
// back, until the rewind comes again or the leader ends the hold.
#pragma once

#include "core/rules/rules.h"

namespace sluice::core {

[[nodiscard]] Status CheckTimely(StreamContext& context, const StreamCommand::Action& action);
// Whether the rewind, which was sent in `epoch`, is a repeat of one that succeeded.
[[nodiscard]] bool HasTakenEffect(const Stream& stream, Epoch epoch, const Rewind& rewind);
// Whether its success counts for the stream's `written_at`.
[[nodiscard]] bool Writes(const StreamCommand::Action& action);

}  // namespace sluice::core
