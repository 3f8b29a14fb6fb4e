"""A node that crashed while it was full starts again within its --memory, though the ledger has
since borrowed the room of its steps."""

from lab import MIB, Lab, expect
from lab.boxes import put_many_boxes
from lab.memory import fill_with_data, peak_of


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
