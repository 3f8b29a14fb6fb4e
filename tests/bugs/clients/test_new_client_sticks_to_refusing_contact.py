"""A new client finds a serving cluster, though the contact that it tried first is gone.

Promise: calls go on while fewer than half of the voters are down (docs/recovery.md).

Trigger: a client starts while five nodes are silent, as when their hosts hang. The first
that it has tried refuses from then on, and the others are started again.
"""

import select
import socket
import subprocess
from contextlib import ExitStack

from lab import PATIENCE, SLUICE, Lab, expect
from lab.nodes import CONTROL_PORT

NODES = 5
# Its scouts dial every node at most once a second, and it gives up on five within 20 s.
ENOUGH_DIALS = 25 * NODES


def test_new_client_sticks_to_refusing_contact(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(NODES)
    cluster.start_all()
    cluster.stop()

    dialled: list[int] = []
    with ExitStack() as sockets:  # Unlike paused nodes, they show whom the client dials.
        silent = [
            sockets.enter_context(socket.create_server((cluster.address(node), CONTROL_PORT)))
            for node in range(NODES)
        ]
        client = lab.spawn(SLUICE, "rewind", "s", 0, "--wait", 3 * PATIENCE, stderr=subprocess.PIPE)
        while len(dialled) < ENOUGH_DIALS:
            ready = select.select(silent, [], [], PATIENCE)[0]
            assert ready, "the client has stopped dialling"
            for called in ready:
                connection = sockets.enter_context(called.accept()[0])
                dialled.append(silent.index(called))
                if trigger and dialled[-1] == dialled[0] and len(dialled) > 1:
                    connection.close()
            expect(dialled[-8:] != dialled[:1] * 8, "the client dials only the one that refuses")

    for node in range(NODES):
        if node != dialled[0] or not trigger:
            cluster.start(node)

    cluster.await_status(lambda now: now["quorum"])
    said = client.communicate()[1]
    expect(client.returncode == 0, f"the cluster serves, but a client gets {said!r}")
