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
  Timeout paused{};  // Since a refusal. That time counts as held up if the put is tried again.
  // Since its program last waited for such a put or polled it. Other ranks may wait for it in turn.
  Timeout unawaited{};
  Timeout unattended{};  // The same for any call. It is 0 if that was since the last report.
};

}  // namespace sluice::wire
