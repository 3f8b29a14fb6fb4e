"""A step goes by its own fill timeout, and not by a later step's."""

import signal

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import NotYetError


def test_later_steps_timeout_blames_live_rank(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    slow = lab.rank("writer = client.writer('s', 1); print(); input()")
    fast = client.writer("s", 0)
    fast.put(0, filled(100), declaration(200, participants=2, fill_timeout=600))
    fast.put(1, filled(100), declaration(200, participants=2, fill_timeout=2 if trigger else 600))
    slow.send_signal(signal.SIGSTOP)
    error = error_of(lambda: client.reader("s", "g", timeout=10).open(0))
    expect(isinstance(error, NotYetError), f"within 10 s of 600: {error!r}")
