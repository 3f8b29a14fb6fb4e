"""A step that was declared and never put keeps its room for ever, so a later job deadlocks in a
cluster that is four fifths empty and has flash.

Trigger: someone tries a size with `sluice declare`, as docs/sizing.md shows, or a job dies before
or while it makes its first put. That step expires with no byte and no writer. A job then runs whose
reader keeps each step until it has the next, which needs no declaration. Its second step waits for
good. With a reader that is merely behind, the job has only what the abandoned step leaves for its
backlog.
Cause: `Admission` in src/core/admission/admission.cpp calls `RevokeFor` only for a stream's oldest
step. `RequestsInOrder` in src/core/windows/grants.cpp also ranks an abandoned step's `kFirst` above
every living stream's second step, even one that is needed.
"""

from functools import partial

from lab import MIB, Lab, declaration, error_of, expect, filled

SIZE = 40 * MIB


def test_abandoned_declaration_keeps_its_room(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 8, "--flash", "256MiB")
    if trigger:
        shape = ["--bytes", "100MiB", "--participants", 64, "--consumers", 8]
        cluster.sluice("declare", "trial", 0, *shape, "--fill-timeout", "1s").must()
        cluster.await_status(lambda now: all(step["state"] != "filling" for step in now["buffers"]))

    client = cluster.connect()
    writer, reader = client.writer("s"), client.reader("s", "g")
    writer.put(0, filled(SIZE), declaration(SIZE))
    kept = reader.next()
    for step in range(1, 4):
        error = error_of(partial(writer.put, step, filled(SIZE), declaration(SIZE), timeout=45))
        expect(error is None, f"step {step} waits for a step that nobody will put: {error!r}")
        before, kept = kept, reader.next()
        before.release()
