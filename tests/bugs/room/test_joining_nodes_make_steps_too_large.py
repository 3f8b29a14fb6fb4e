"""Adding two smaller nodes shrinks the cluster's room by half, and a running model's next put gets
the final error `too_large`.

Trigger: an operator adds memory to six nodes of 128 MiB, in two nodes of half that size. Nothing
fails, and nothing warns. The error then says to use more nodes. Steps of the same size were put and
read just before.
Cause: src/core/cluster/room.cpp (`PolicyFor`) widens the stripes with every new host, unless the
room would fall below a quarter. A wide stripe needs the small nodes, so all nodes then count as
small ones.
"""

from functools import partial

from lab import MIB, Lab, declaration, error_of, expect, filled

SIZE = 200 * MIB


def test_joining_nodes_make_steps_too_large(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(6, "--memory", "128MiB")
    cluster.start_all()
    client = cluster.connect()
    writer, reader = client.writer("s"), client.reader("s", "g")
    writer.put(0, filled(SIZE), declaration(SIZE))
    reader.next().release()

    for node in (6, 7):
        cluster.start(node, "--memory", "64MiB" if trigger else "128MiB")
    cluster.await_protected(8)

    error = error_of(partial(writer.put, 1, filled(SIZE), declaration(SIZE), timeout=30))
    expect(error is None, f"the larger cluster refuses the next step: {error!r}")


def test_admitted_step_is_finished_after_smaller_nodes_join(lab: Lab) -> None:
    cluster, part, ranks = lab.nodes(6, "--memory", "128MiB"), 10 * MIB, 28
    cluster.start_all()
    client = cluster.connect()
    declared = declaration(ranks * part, participants=ranks, fill_timeout=600)
    for rank in range(ranks):
        if rank == 1:
            for node in (6, 7, 8):
                cluster.start(node, "--memory", "64MiB")
            cluster.await_protected(9)
        put = partial(client.writer("s", rank).put, 0, filled(part), declared, timeout=30)
        error = error_of(partial(put, start=(rank * part,)))
        expect(error is None, f"rank {rank}: {error!r}")
