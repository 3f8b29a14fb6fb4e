"""More devices than the parity covers are exchanged at once, while the ledger stays whole."""

import pytest
from mounting import TRY_AGAIN, Hosts, with_backlog

from lab import Lab, expect


def exchange(hosts: Hosts, *which: int) -> None:
    """Each host's device for its spare, or the other way."""
    hosts.unmount(*which)
    for host in which:
        device = hosts.device(host)
        spare, parked = device.with_suffix(".spare"), device.with_suffix(".parked")
        spare.mkdir(exist_ok=True)
        device.rename(parked)
        spare.rename(device)
        parked.rename(spare)


@pytest.mark.parametrize("then", ["the spares return", "the loss is accepted"])
def test_replaced_folders_revive_released_step(lab: Lab, then: str) -> None:
    """The old devices return together, at a reboot that the remaining one misses."""
    hosts, safe = with_backlog(lab, "state")
    cluster = hosts.cluster
    cluster.kill(1, 2)
    exchange(hosts, 1, 2)
    hosts.boot(1, 2)
    for host in (1, 2):
        hosts.await_joined(host)
    cluster.release(safe[0]).must()

    hosts.power_off(*hosts.all)
    exchange(hosts, 1, 2)
    hosts.boot(1, 2)
    hosts.start(0)
    cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])
    expect(hosts.look(safe[0]) == TRY_AGAIN, "the released step is back")

    if then == "the spares return":
        hosts.power_off(*hosts.all)
        exchange(hosts, 1, 2)
        hosts.boot(*hosts.all)
    else:
        cluster.sluice("recover", "--accept-loss").must()
    cluster.await_status(lambda now: now["quorum"])
    expect(safe[0] not in cluster.steps(), "the released step is back")


def test_one_replaced_device_needs_nobody(lab: Lab) -> None:
    """Neither at a reboot with the new device, nor at one with the old."""
    hosts, safe = with_backlog(lab, "state")
    hosts.cluster.kill(1)
    exchange(hosts, 1)
    hosts.boot(1)
    hosts.await_joined(1)
    hosts.await_protected()
    hosts.cluster.release(released := safe.pop(0)).must()
    for exchanged in ((), (1,), (2,)):
        hosts.await_protected()
        hosts.power_off(*hosts.all)
        exchange(hosts, *exchanged)
        hosts.boot(*hosts.all)
        expect(hosts.gives(safe), "a step is gone")
        expect(released not in hosts.cluster.steps(), "the released step is back")
