"""Once another worker has taken its step, a worker's release fails with `conflict`."""

import sluice
from lab import MIB, Lab, declaration, error_of, expect, filled
from lab.flash import FLASH


def test_displaced_release_passes_after_reboot(lab: Lab, trigger: bool) -> None:
    """It does so too if all hosts reboot, and the other worker then releases the durable step."""
    cluster = lab.up("--nodes", 3, *FLASH)
    client = cluster.connect()
    client.set_quota("s", memory=6 * MIB)  # So that steps go to flash.
    with client.writer("s") as writer:
        for number in range(14):
            writer.put(number, filled(MIB, number), declaration(MIB))
    cluster.await_status(lambda now: now["buffers"][3]["durable"])
    first = cluster.connect().worker("s", "g")
    for _ in range(3):
        first.next().release()
    first.next().unpin()
    second = client.worker("s", "g")
    taken = second.next()
    assert taken.number == 3
    if trigger:
        cluster.reboot()
    else:
        cluster.kill()
        cluster.up()
    taken.release()
    error = error_of(lambda: first.release(3))
    expect(isinstance(error, sluice.errors.ConflictError), f"its release gives {error!r}")
