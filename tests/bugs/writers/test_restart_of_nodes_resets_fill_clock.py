"""A dead rank's fill timeout starts again from zero when the nodes' processes restart, even within
a second.

Trigger: all nodes, or two of three, are restarted while a rank is dead. `incomplete` and
`producer_lost` then come up to a whole timeout late, where docs/limits.md says that the clock only
stands still, unless the outage lasts a minute.
"""

import time

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import IncompleteError

FILL_TIMEOUT = 30


def test_restart_of_nodes_resets_fill_clock(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    client = cluster.connect()
    dying = lab.rank("writer = client.writer('s', 1); print(); input()")
    writer = client.writer("s", 0)
    writer.put(0, filled(100), declaration(200, participants=2, fill_timeout=FILL_TIMEOUT))
    dying.kill()
    time.sleep(FILL_TIMEOUT - 3)
    if trigger:
        cluster.kill(0, 1, 2)
        cluster.start_all()
    error = error_of(client.reader("s", "g", timeout=15).next)
    expect(isinstance(error, IncompleteError), f"12 s past the timeout: {error!r}")
