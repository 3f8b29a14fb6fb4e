"""A node that crashed while it was full keeps within --memory as it starts again, though its steps
have been released and the ledger has borrowed their room for long declarations.
"""

import os

from lab import MIB, Lab, declaration, expect, filled
from lab.memory import fill_with_data, peak_of


def test_returning_node_takes_snapshot_before_freeing(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, "--memory", "256MiB")
    cluster.start_all()
    client = cluster.connect()
    streams = fill_with_data(client)
    if trigger:
        cluster.kill(2)
    for stream in streams:
        client.retire(stream, "g")
    if not trigger:
        cluster.await_status(lambda now: now["nodes"][2]["memory_used"] == 0)
        cluster.kill(2)
    cluster.await_status(lambda now: now["nodes"][2]["state"] == "dead")
    writers = [client.writer(f"unfinished-{number}") for number in range(90)]
    for writer in writers:
        notes = {"notes": os.urandom(100_000).hex()}
        writer.put(0, filled(8), declaration(8, participants=2, attrs=notes, fill_timeout=600))

    cluster.start(2)
    cluster.await_protected(3)
    peak = peak_of(cluster, 2)
    expect(peak <= 256 * MIB, f"a node of 256 MiB took {peak // MIB} MiB")
