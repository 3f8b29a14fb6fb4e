"""With one of three hosts dead, `status` calls new steps durable. After a reboot that costs one
more disk, the only way on is to discard them, though the disk that is left has them and the ledger.

Trigger: a host of three is destroyed and not yet removed. The model goes on, and its steps are
spilled whole to both of the others. Later those reboot, and one loses its disk. The control differs
only in a `sluice remove` of the dead node, and then the same steps on the same disk are kept.
Cause: src/core/views.cpp. Durable asks only that the step's own nodes be alive and its entry on
disk. But with so few living domains a salvage counts the dead node's folder as missing too
(MayHaveBeenLeftBehind, src/core/recovery/missing_disks.cpp).
"""

from lab import Lab, eventually, expect, open_bug
from lab.flash import FLASH, content, durable_steps, unreadable


@open_bug("durable_while_ledger_needs_dead_host")
def test_durable_while_ledger_needs_dead_host(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    cluster.wipe(2)
    cluster.await_status(lambda now: now["nodes"][2]["state"] == "dead")
    if not trigger:
        cluster.sluice("remove", 2).must()
    for step in range(10):
        cluster.put(step, content(step))
    eventually(lambda: durable_steps(cluster), 20)
    durable = durable_steps(cluster)
    assert durable or trigger

    cluster.power_off(0, 1)
    cluster.wipe(1)
    for node in range(3 if trigger else 2):  # As `status` asks, "with or without data".
        cluster.start(node)
    status = cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])
    gone = unreadable(cluster, durable, wait=10) if status["quorum"] else durable
    expect(not gone, f"one disk was lost since steps {gone} were durable: {status['awaiting']}")
