"""A node that crashed while memory was full passes its --memory when it starts again.

Trigger: a node is killed while a backlog fills its arena. Meanwhile the backlog is released, and
the ledger borrows that room for other records, here two steps of 600,000 boxes. The node of 256 MiB
then takes 309.
Cause: src/node/upkeep/room_account.cpp (`LendForMessage`) can lend only what is free in the arena.
The fragments of the freed steps stay there until the snapshot has been received and unpacked,
beside them.
"""

from lab import MIB, Lab, expect, open_bug
from lab.boxes import put_many_boxes
from lab.memory import fill_with_data, peak_of


@open_bug("returning_node_holds_freed_steps_beside_snapshot")
def test_returning_node_holds_freed_steps_beside_snapshot(lab: Lab, trigger: bool) -> None:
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
    put_many_boxes(client, "boxes", steps=2, ranks=30)

    cluster.start(2)
    cluster.await_protected(3)
    peak = peak_of(cluster, 2)
    expect(peak <= 256 * MIB, f"a node of 256 MiB took {peak // MIB} MiB")
