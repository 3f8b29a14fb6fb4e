"""A quota that was acknowledged is gone after a reboot, and nobody is told.

Trigger: all hosts reboot within a second of `sluice quota`, or at any time while the state folders
are full or hang. A quota that was raised or lifted comes back in the same way.
Cause: `Serve` in src/node/gateway/gateway.cpp answers a command that names no stream as soon as it
is applied, and SetQuota (`Apply` in src/core/windows/quotas.cpp) makes no entry due.
"""

from lab import Lab, expect, open_bug
from lab.full_disk import FullDisk


@open_bug("reboot_forgets_new_quota", "reboot_drops_acknowledged_quota")
def test_reboot_forgets_new_quota(lab: Lab, trigger: bool) -> None:
    disk = FullDisk(lab)
    cluster = disk.start(lab.nodes(3))
    if trigger:
        disk.fill(cluster)
    is_set = cluster.sluice("quota", "s", "--memory", "8MiB", "--wait", 5).code == 0
    assert is_set or trigger
    if not trigger:
        cluster.sluice("rewind", "other", 0).must()  # This waits for the disks.
    disk.reboot(cluster)

    expect(cluster.status()["quotas"] or not is_set, "the command succeeded, but there is no quota")
