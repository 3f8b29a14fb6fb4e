"""Nobody is told of a restore from a backup that is older than an accepted loss.

Promise: a loss is reported as long as anything outlives it (docs/guarantees.md). After a restore,
the later steps' spill files stay until `sluice forget` (docs/recovery.md).

Trigger: two state folders are lost, and the operator accepts that. The model goes on, and its steps
become durable. Then the state folders are put back from a backup of before the loss, beside the
flash as it is. The control has no accepted loss.

Cause: an accepted loss begins a new founding, which the restored ledger has never heard of. The
later steps' files were taken for a last job's.
"""

from lab import THREE, Lab, expect, shell
from lab.flash import put_backlog, start_with_devices


def test_restore_past_accepted_loss_is_silent(lab: Lab, trigger: bool) -> None:
    cluster = start_with_devices(lab, 3)
    states = [cluster.state_folder(node).name for node in THREE]
    names = " ".join([cluster.folder.name, *states])

    def reboot_after(command: str) -> None:
        cluster.stop()
        cluster.power_off(*THREE)
        shell(f"cd {lab.folder} && {command}")
        for node in THREE:
            cluster.start(node)

    cluster.put(0, b"early", stream="early")
    reboot_after(f"tar cf backup.tar {names}")
    cluster.await_protected(3)
    if trigger:
        reboot_after(f"rm -r {' '.join(states[:2])}")
        cluster.accept_loss(0, 1)
        cluster.await_protected(3)
        cluster.sluice("forget").must()
    put_backlog(cluster)
    reboot_after(f"rm -r {names} && tar xf backup.tar")
    cluster.await_status(lambda now: now["quorum"])
    assert cluster.steps() == []

    told = cluster.reaches(lambda now: now["may_lack_streams"], 20)
    expect(told, f"durable steps are gone, and nobody is told:\n{cluster.sluice('status').text}")
