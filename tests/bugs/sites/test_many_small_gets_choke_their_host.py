"""With no fault, a host's readers do not finish in a minute a step that their link carries in 2 s,
though they read twice as much in 5 s.

Trigger: 256 readers on one host each get columns of 100 KiB from 64 producers' rows, over 100
Mbit/s. After 50 s the host has received 600 MiB, and the step of 25 MiB is still unread. With 200
KiB each, all is well. A mesh does the same. At 1 Gbit/s, 500 readers of 120 KiB finish, but receive
15 times their bytes. It needs no more than 512 ranks.
"""

import json
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from itertools import cycle
from pathlib import Path

from lab import MIB, SLUICE, Lab, Network, expect, run
from lab.links import limit_link_to, received_by

HOST = 30


def expect_columns_to_be_read(
    lab: Lab, readers: int, shape: list[int], slow_nodes: Sequence[int] = ()
) -> None:
    network = Network()
    cluster = lab.nodes(10, network=network)
    cluster.start_all()
    place = network.on(HOST)
    limit_link_to(HOST)

    workload = {
        "name": "columns",
        "values": "noise",
        "steps": 1,
        "cluster": {"nodes": 10, "memory": "64MiB"},
        "arrays": [{"name": "field", "dtype": "float32", "shape": shape}],
        "producers": {"grid": [64, 1]},
        "consumers": [{"name": "analysis", "grid": [1, readers]}],
    }
    Path("columns.json").write_text(json.dumps(workload))
    options = [
        "--cluster",
        cluster.file,
        "--watch",
        0,
        "--ranks-per-process",
        64,
        "--patience",
        "40s",
    ]
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(run, *place, SLUICE, "bench", "columns.json", *options)
        for node in cycle(slow_nodes):
            if running.done():
                break
            cluster.pause(node)
            wait([running], 0.4)
            cluster.resume(node)
    bench = running.result()
    assert slow_nodes or bench.code == 0 or "1 steps put" in bench.err

    step = 4 * shape[0] * shape[1]
    expect(
        bench.code == 0 and received_by(HOST) < 8 * step,
        f"the host received {received_by(HOST) // MIB} MiB for a step of "
        f"{step // MIB} MiB: {bench.err}",
    )


def test_many_small_gets_choke_their_host(lab: Lab, trigger: bool) -> None:
    expect_columns_to_be_read(lab, 256, [400 if trigger else 800, 16384])


def test_crowded_host_chokes_its_link(lab: Lab, trigger: bool) -> None:
    """There are more readers than the 512 seats of a host's queue."""
    expect_columns_to_be_read(lab, 1024 if trigger else 256, [400, 16384])


def test_thin_reads_rebuild_around_slow_node(lab: Lab, trigger: bool) -> None:
    """The nodes pause in turn, though never for long enough to be taken for dead."""
    expect_columns_to_be_read(lab, 1024, [400, 16384], range(10) if trigger else ())
