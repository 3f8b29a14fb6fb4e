"""A handle from before a reboot is told what became of its step: a loss only if it was lost."""

import pytest

import sluice
from lab import MIB, Lab, declaration, error_of, expect, filled
from lab.flash import FLASH
from lab.scripted import reboot

ERRORS = {
    "released": sluice.errors.AlreadyFreedError,
    "aborted": sluice.errors.AbortedError,
    "rewound": sluice.errors.RewoundError,
}


@pytest.mark.parametrize("fate", ERRORS)
def test_freed_step_is_called_lost(lab: Lab, trigger: bool, fate: str) -> None:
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
    if fate == "released":
        client.reader("s", "g").open(3).release()
    elif fate == "aborted":
        cluster.sluice("rewind", "s", 14).must()
        cluster.sluice("abort", "s", 3, "--attempt", 1).must()
    else:
        cluster.sluice("rewind", "s", 3).must()
    error = error_of(lambda: watched["a"][:])
    expect(isinstance(error, ERRORS[fate]), error)


@pytest.mark.parametrize("rewound_to", [0, 1])
def test_lost_step_stays_lost_when_its_successor_is_freed(lab: Lab, rewound_to: int) -> None:
    cluster = lab.up("--nodes", 3)
    cluster.put(0, bytes(MIB))
    watched = cluster.connect().observer("s").open(0)
    reboot(cluster)
    cluster.sluice("rewind", "s", rewound_to).must()
    cluster.put(0, bytes(MIB), "--attempt", 1)
    cluster.sluice("abort", "s", 0, "--attempt", 1).must()
    error = error_of(lambda: watched["bytes"][:])
    expect(isinstance(error, sluice.errors.DataLostError), error)
