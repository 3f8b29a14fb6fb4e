"""After one change of gateway, a reader calls every node through a second card that drops large
packets, so its calls fail for good although the first card works and every node is up.

Trigger: the second of two networks has a smaller MTU than its cards, which the nodes report and go
around. Then the client's gateway restarts, is shunned or has no leader for a moment. From then on,
any call with a short request and a reply of over one packet fails with `unavailable`. Its message
names the sound address.
"""

from functools import partial

import numpy as np

import sluice
from lab import Lab, error_of, expect
from lab.site import await_cluster, drop_large_packets, plug_hosts

ARRAYS = [sluice.Array(f"tracer_{number}", "float32", (8,)) for number in range(400)]
VALUES = {array.name: np.ones(8, "float32") for array in ARRAYS}


def test_client_sticks_to_card_with_small_mtu(lab: Lab, trigger: bool) -> None:
    hosts = plug_hosts(lab, {1: 1000, 2: 1000})
    if trigger:
        drop_large_packets(2, *hosts)
    nodes = [host.start_node("--interface", "eth1,eth2") for host in hosts]
    cluster = await_cluster(lab)
    with cluster.connect().writer("s") as writer:
        for step in range(4):
            layout = sluice.Declaration(ARRAYS, consumers={"g": 1}, attrs={"hour": step})
            writer.put(step, VALUES, layout)
    reader = cluster.connect().reader("s", "g", timeout=15)

    def read(step: int) -> None:
        reader.open(step).read()

    read(0)
    for number, host in enumerate(hosts):  # One of them is the reader's gateway.
        nodes[number].terminate()
        nodes[number].wait()
        nodes[number] = host.start_node("--interface", "eth1,eth2")
        cluster.await_protected(3)
        error = error_of(partial(read, number + 1)) and error_of(partial(read, number + 1))
        cluster.connect().observer("s").open(number + 1).read()  # A new client gets through.
        expect(not error, f"a read failed twice, with every node up and one card sound: {error}")
