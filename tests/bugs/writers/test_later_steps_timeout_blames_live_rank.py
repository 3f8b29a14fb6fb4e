"""A step with a long fill timeout is called incomplete after the short one of a later step, and the
error quotes the long one.

Trigger: a slow step, such as a checkpoint, has a longer fill timeout than the usual ones. A fast
rank has gone on to the next step, and a slow one is stopped or cut off for a few seconds. A reader
that gives up on `incomplete` then discards a healthy step.
Cause: `ReviewWriters` in src/node/leader/warden.cpp judges every lease by the timeout of the
stream's newest declaration, and a lost rank makes each step that lacks it overdue
(src/core/steps/verdicts.cpp, IsOverdue).
"""

import signal

from lab import Lab, declaration, error_of, expect, filled, open_bug
from sluice.errors import NotYetError


@open_bug("later_steps_timeout_blames_live_rank")
def test_later_steps_timeout_blames_live_rank(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    slow = lab.rank("writer = client.writer('s', 1); print(); input()")
    fast = client.writer("s", 0)
    fast.put(0, filled(100), declaration(200, participants=2, fill_timeout=600))
    fast.put(1, filled(100), declaration(200, participants=2, fill_timeout=2 if trigger else 600))
    slow.send_signal(signal.SIGSTOP)
    error = error_of(lambda: client.reader("s", "g", timeout=10).open(0))
    expect(isinstance(error, NotYetError), f"within 10 s of 600: {error!r}")
