// Time that does not count against a writer. See client/writing/attendance.h.
#pragma once

#include "protocol/terms.h"

namespace sluice::wire {

struct HoldUp {
  Token writer{};
  Step step = 0;     // It excuses no earlier one.
  Timeout window{};  // In so much time up to now,
  Timeout held{};    // puts to other streams have held the writer up for so long.
  bool goes_on = false;
  Timeout paused{};    // Since a refusal. That time counts as held up if the put is tried again.
  bool blocks = true;  // Its program waits for such a put, so other ranks may wait for it in turn.
  bool unattended = false;  // Its program has neither waited for any call, nor polled one.
};

}  // namespace sluice::wire
