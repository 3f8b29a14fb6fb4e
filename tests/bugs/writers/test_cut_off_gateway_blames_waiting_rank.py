"""A live rank that waits for room is reported as missing when its gateway is cut off from the other
nodes.

Trigger: one node loses its way to the leader, under a fill timeout of about a second. The rank can
reach every voter all the time, and keeps its lease. Timeouts of 2 s held on up to seven nodes. By
the code, the gap grows by 0.2 ms for each client of the cluster, so it is 2 s with Tidewater's, and
near the default 30 s with 131,072. A reader that gives the step up discards a healthy one.
"""

import threading

from lab import Lab, Network, declaration, error_of, expect, filled
from sluice.errors import IncompleteError

CLIENTS = 24  # So that each node is the gateway of some.


def test_cut_off_gateway_blames_waiting_rank(lab: Lab, trigger: bool) -> None:
    network = Network()
    cluster = lab.nodes(3, network=network)
    cluster.start_all()
    ranks = []
    for number in range(CLIENTS):
        client, one_at_a_time = cluster.connect(), declaration(10, queue_limit=1)
        writer, full = client.writer("s", number), client.writer(f"full-{number}")
        full.put(0, filled(10), one_at_a_time)
        ranks.append((writer, full, full.start_put(1, filled(10), one_at_a_time, timeout=None)))
    for _, _, put in ranks:  # Each program waits for its put, until the test ends.
        threading.Thread(target=error_of, args=(put.wait,), daemon=True).start()
    analysis = cluster.connect()
    analysis.declare("s", 0, declaration(CLIENTS, participants=CLIENTS, fill_timeout=1))
    reader = analysis.reader("s", "g", timeout=5)
    assert not isinstance(error_of(reader.next), IncompleteError)

    follower = next(node.id for node in analysis.status().nodes if not node.leader)
    if trigger:
        network.split([follower], {0, 1, 2} - {follower})
    error = error_of(reader.next)
    expect(not isinstance(error, IncompleteError), error)
