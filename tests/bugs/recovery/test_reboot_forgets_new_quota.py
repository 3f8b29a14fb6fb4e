"""A quota is acknowledged only once it is on disk."""

from lab import Lab, expect
from lab.full_disk import FullDisk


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
