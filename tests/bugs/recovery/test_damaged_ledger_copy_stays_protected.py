"""Nobody notices that a node's copy of the ledger is damaged. `status` goes on saying `durable` and
`protected`, and a reboot that costs one disk then leaves no way on but to discard every step.

Trigger: one byte of one `ledger.copy` goes bad while a backlog waits on flash, however long before
the reboot. Variants, by the code: that file or `ledger.note` is purged on a node that has no vote,
or a node starts on a full disk and so never stores its disk's id.
Cause: `Tick` in src/node/replication/disk_copy.cpp. A node only appends to its copy, and rewrites
it after megabytes of entries. It never reads it back, as it does spill files and catalog pages, and
its report says nothing of it. At the next start the disk counts as missing (LoadNote).
"""

from lab import Lab, eventually, expect, open_bug
from lab.flash import FLASH, put_backlog, unreadable


@open_bug("damaged_ledger_copy_stays_protected")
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
