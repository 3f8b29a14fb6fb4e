"""Nodes stay within --memory when they restart, after a finely cut step has been freed and other
steps have taken the memory that its records had."""

from lab import MIB, Lab, declaration, expect, filled
from lab.boxes import STEP, put_in_boxes
from lab.memory import fill_with_data, peak_of

NODES, MEMORY = 3, 256 * MIB


def test_restart_replays_freed_records_past_memory(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(NODES, "--memory", MEMORY)
    cluster.start_all()
    client = cluster.connect()
    with client.writer("s") as writer:
        if trigger:
            put_in_boxes(writer, 0, 1_000_000)
        else:
            writer.put(0, filled(STEP), declaration(STEP))
    client.reader("s", "g").release(0)
    client.close_stream("s")
    fill_with_data(client)
    cluster.stop()
    cluster.start_all()

    peaks = [peak_of(cluster, node) // MIB for node in range(NODES)]
    expect(max(peaks) * MIB <= MEMORY, f"nodes of 256 MiB took {peaks}")
