"""An acknowledged quota outlasts a reboot."""

from functools import partial

from lab import MIB, Lab, error_of, expect
from lab.disks import fill_up


def test_reboot_drops_acknowledged_quota(lab: Lab, trigger: bool) -> None:
    disk = lab.device("disk", "64m")
    cluster = lab.nodes(3)
    for node in range(3):
        cluster.start(node, "--state-dir", disk / str(node))
    cluster.await_protected(3)
    client = cluster.connect()
    client.writer("s")
    if trigger:
        fill_up(disk)
    names = [f"{number:0200}" for number in range(40)]  # More than a file's last page takes.
    acknowledged = set()
    for name in names:
        if error_of(partial(client.set_quota, name, memory=20 * MIB, timeout=5)):
            break
        acknowledged.add(name)
    if not trigger:
        assert acknowledged == set(names)
        client.subscribe("s", "g")  # This call waits for the disks.

    cluster.power_off(0, 1, 2)
    (disk / "ballast").unlink(missing_ok=True)
    cluster.start_all()
    gone = acknowledged - {quota["streams"] for quota in cluster.status()["quotas"]}
    expect(not gone, f"{len(gone)} of {len(acknowledged)} acknowledged quotas are gone")
