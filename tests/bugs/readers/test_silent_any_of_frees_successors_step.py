"""When a declared group grows, a rank that restarts gets the unfinished steps again (model.md).

The old job's rank waits in `any_of` as its host hangs, so its connection stays open.
"""

import signal
import time

from lab import Lab, declaration, expect, filled

OLD_RANK = """
    reader = client.reader("s", "g", 1)
    reader.next().release()
    print()
    {}.next()
"""
LEASE_SECONDS = 3


def test_silent_any_of_frees_successors_step(lab: Lab, trigger: bool) -> None:
    """In the control, it waits in the reader's own `next`."""
    cluster = lab.up()
    client = cluster.connect()
    model = client.writer("s")
    model.put(0, filled(4), declaration(4, consumers={"g": 2}))
    old = lab.rank(OLD_RANK.format("client.any_of([reader])" if trigger else "reader"))
    time.sleep(1)  # Nothing shows that it waits.
    old.send_signal(signal.SIGSTOP)
    time.sleep(2 * LEASE_SECONDS)

    client.declare("s", 1, declaration(4, consumers={"g": 4}))
    for rank in (0, 2, 3):
        cluster.connect().reader("s", "g", rank, ranks=4).next().release()
    model.put(1, filled(4))
    step = cluster.connect().reader("s", "g", 1, ranks=4).next()
    expect(step.number == 0, f"the new rank 1 never gets step 0, and {cluster.steps()} are left")
