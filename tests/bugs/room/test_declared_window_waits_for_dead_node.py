"""With one node down, a stream that declares `open_steps` cannot put even its first step into an
empty cluster, though all those steps would fit.

Trigger: a job starts while one of five nodes is down, with a window that takes over three quarters
of the room (nine tenths on six nodes). The reserve exists for just this loss. The put gets
`backpressure` until the node returns, and `too_large` if it is removed. The same job goes on if the
node dies after its first put, and so does a job that declares nothing.
Cause: src/core/windows/window.cpp (`StepBytes`) prices each step of a window for the loss of a
second host, and `Grants::AwaitsDeclaredWindow` wants all of that at once. A single step may do
without that margin (`LeastRoomFor`), but a window may not.
"""

from functools import partial

from lab import MIB, Lab, declaration, error_of, expect, filled

SIZE, OPEN_STEPS = 8 * MIB, 7


def test_declared_window_waits_for_dead_node(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 5)
    client = cluster.connect()
    writer, reader = client.writer("s"), client.reader("s", "g")
    declared = declaration(SIZE, open_steps=OPEN_STEPS)
    if not trigger:
        client.declare("s", 0, declared)
    cluster.kill(4)
    cluster.await_status(lambda now: now["nodes"][4]["state"] == "dead")

    kept = []
    for step in range(OPEN_STEPS):
        error = error_of(partial(writer.put, step, filled(SIZE), declared, timeout=20))
        expect(error is None, f"step {step} of the declared window: {error!r}")
        kept.append(reader.next())
