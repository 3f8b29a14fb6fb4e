"""After a reboot, `Next` gives a reader once more the kept steps that it had read and unpinned.

Promise: one reader's `Next` never returns a step twice (docs/model.md).

Trigger: a reader holds a window of steps, as for a daily mean. It unpins each, or lets its handle
go, so that it may leave memory, and will release them by number. All hosts reboot, which loses the
oldest and keeps the others. The control only restarts the nodes.

Cause: `Recognise` in src/client/reading/reading.cpp takes a kept step for the reader's own only if
it is not `dropped`, though that matters otherwise only to a worker.
"""

import sluice
from lab import MIB, Lab, declaration, error_of, expect, filled
from lab.flash import FLASH


def test_salvage_repeats_unpinned_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, *FLASH)
    client = cluster.connect()
    client.set_quota("s", memory=9 * MIB)  # So that steps go to flash.
    writer, reader = client.writer("s"), client.reader("s", "g", timeout=30)
    declared = declaration(MIB, open_steps=3)
    writer.put(0, filled(MIB, 0), declared)
    oldest = reader.next()
    for number in range(1, 14):
        writer.put(number, filled(MIB, number), declared)
    cluster.await_status(lambda now: all(step["durable"] for step in now["buffers"][1:5]))
    given = [oldest.number]
    oldest.unpin()
    for _ in range(3):
        step = reader.next()
        given.append(step.number)
        step.unpin()

    if trigger:
        cluster.reboot()
        assert isinstance(error_of(reader.next), sluice.errors.DataLostError)
    else:
        cluster.kill()
        cluster.up()
    given.append(reader.next().number)
    expect(given == [0, 1, 2, 3, 4], f"one reader's Next returned the steps {given}")
