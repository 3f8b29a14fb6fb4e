"""A new client does not find a serving cluster, since it dials only one node, which is gone.

Promise: calls go on while fewer than half of the voters are down (docs/recovery.md).

Trigger: a client starts while five nodes are silent, as when their hosts hang. The nodes are
started again, but for the first that it had tried, which refuses from then on.
"""

import subprocess
import time

from lab import SLUICE, Lab, expect

CLIENTS = 50  # Each begins with a contact at random.


def test_new_client_sticks_to_refusing_contact(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(5)
    cluster.start_all()
    cluster.pause(*range(5))
    if not trigger:
        cluster.kill(0)
    rewinds = [
        lab.spawn(SLUICE, "rewind", f"s{number}", 0, "--wait", 32, stderr=subprocess.PIPE)
        for number in range(CLIENTS)
    ]
    time.sleep(2.5)  # Nothing shows which contacts they have given up on.
    if trigger:
        cluster.kill(0)
    time.sleep(18)
    cluster.kill(1, 2, 3, 4)
    for node in range(1, 5):
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])
    failed = [said for rewind in rewinds if (said := rewind.communicate()[1]) and rewind.returncode]
    expect(not failed, f"the cluster serves, but {len(failed)} clients get {failed[:1]}")
