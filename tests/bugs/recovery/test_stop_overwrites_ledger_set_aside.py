"""The ledger from before an accepted loss stays beside the new one, even if its node is stopped
while it sets that aside."""

import signal

import pytest

from lab import ROOT, SLUICE, THREE, Lab, expect, run, wait_until
from lab.flash import FLASH, put_backlog


def test_stop_overwrites_ledger_set_aside(lab: Lab, trigger: bool) -> None:
    stalls = lab.folder / "stalls.so"
    run("cc", "-shared", "-fPIC", ROOT / "tests/bugs/lab/stalls.c", "-o", stalls).must()
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    put_backlog(cluster, durable=2)
    cluster.power_off(0)
    cluster.wipe(1, 2)
    folder = cluster.state_folder(0) / "ledger"
    before = (folder / "ledger.copy").read_bytes()

    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(stalls))
        patch.setenv("STALL_SYNC_MS", "300")
        for node in THREE:
            cluster.start(node)
    cluster.await_refusal(1, 2)
    lab.spawn(SLUICE, "recover", "--accept-loss")
    wait_until(lambda: any(folder.glob("ledger.copy-through-*")), "a copy to be set aside")
    cluster.kill(0, how=signal.SIGTERM if trigger else signal.SIGKILL)

    kept = [file.read_bytes() for file in folder.glob("ledger.copy-through-*")]
    expect(before in kept, "the ledger from before the loss is gone")
