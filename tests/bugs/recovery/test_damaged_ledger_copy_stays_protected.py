"""A running node replaces its damaged copy of the ledger, so that a reboot can still spare a
disk."""

import os

from lab import Lab, eventually, expect
from lab.flash import FLASH, put_backlog, unreadable


def test_damaged_ledger_copy_stays_protected(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(5, *FLASH)
    cluster.start_all()
    durable = put_backlog(cluster, durable=2)

    (copy,) = cluster.state_folder(1).rglob("ledger.copy")
    if trigger:
        with copy.open("r+b") as file:
            file.seek(100)
            (byte,) = file.read(1)
            file.seek(100)
            file.write(bytes([byte ^ 1]))
        was = copy.stat().st_ino
        eventually(lambda: copy.stat().st_ino != was or not cluster.status()["protected"], 30)
    status = cluster.await_protected()
    assert set(durable) <= {step["step"] for step in status["buffers"] if step["durable"]}

    cluster.wipe(4)
    cluster.power_off(0, 1, 2, 3)
    for node in range(5):
        cluster.start(node)
    status = cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])
    expect(status["quorum"], f"one disk was lost since it said protected: {status['awaiting']}")
    expect(not unreadable(cluster, durable, wait=10), "durable steps are gone")


def test_page_cache_hides_rotten_ledger_copy(lab: Lab) -> None:
    cluster = lab.nodes(3)
    disk = lab.disk("disk", "16m")
    cluster.start(1, "--state-dir", disk.folder / "state")
    cluster.start_all()
    cluster.put(0, b"step", stream="ocean")
    (copy,) = disk.folder.rglob("ledger.copy")
    assert eventually(lambda: b"ocean" in copy.read_bytes())
    with copy.open("rb") as old:

        def is_replaced() -> bool:
            disk.rot(b"ocean", b"ocdan")  # Again, since an append may have rewritten that block.
            return os.fstat(old.fileno()).st_nlink == 0

        expect(eventually(is_replaced), "the node keeps a copy that no reboot could read")
