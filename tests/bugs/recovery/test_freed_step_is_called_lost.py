"""A step that a reboot kept, and that was then read and released, is not called lost."""

import sluice
from lab import MIB, Lab, declaration, error_of, expect, filled, open_bug
from lab.flash import FLASH


@open_bug("freed_step_is_called_lost")
def test_freed_step_is_called_lost(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, *FLASH)
    client = cluster.connect()
    client.set_quota("s", memory=6 * MIB)  # So that steps go to flash.
    with client.writer("s") as writer:
        for number in range(14):
            writer.put(number, filled(MIB, number), declaration(MIB))
    cluster.await_status(lambda now: now["buffers"][3]["durable"])
    watched = client.observer("s").open(3)
    if trigger:
        cluster.reboot()
    else:
        cluster.kill()
        cluster.up()
    assert (watched["a"][:] == filled(MIB, 3)["a"]).all()
    client.reader("s", "g").open(3).release()
    error = error_of(lambda: watched["a"][:])
    expect(isinstance(error, sluice.errors.AlreadyFreedError), error)
