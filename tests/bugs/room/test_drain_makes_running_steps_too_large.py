"""Draining one node, as the manual says to do for a resize, ends a running model with the final
error `too_large`, though its steps fit the nodes that stay.

Trigger: five nodes, and steps that take over 56% of their room, which is when an operator would
resize them. `sluice drain` succeeds with no warning. If the node is killed instead, as in the
control, the same steps go on through the same four nodes.
Cause: src/core/windows/promise.cpp (`CheckWindowFits`) gives its final verdict by the nodes that
are not draining, less the reserve for one more loss. The drain looks only at the steps that exist,
and not at the next step of a stream that is being written.
"""

from functools import partial

from lab import MIB, Lab, declaration, error_of, expect, filled

SIZE = 44 * MIB


def test_drain_makes_running_steps_too_large(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 5)
    client = cluster.connect()
    writer, reader = client.writer("s"), client.reader("s", "g")
    writer.put(0, filled(SIZE), declaration(SIZE))
    reader.next().release()

    if trigger:
        cluster.sluice("drain", 4, "--wait", 20)  # It may refuse.
    else:
        cluster.kill(4)
        cluster.await_status(lambda now: now["nodes"][4]["state"] == "dead")

    error = error_of(partial(writer.put, 1, filled(SIZE), declaration(SIZE), timeout=20))
    expect(error is None, f"the next step gets {error!r}")
