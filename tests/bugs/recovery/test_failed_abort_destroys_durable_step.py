"""An abort that failed costs no durable step in a reboot."""

from lab import Lab, eventually, expect
from lab.flash import FLASH, content, put_backlog
from lab.full_disk import FullDisk


def test_failed_abort_destroys_durable_step(lab: Lab, trigger: bool) -> None:
    disk, flash = FullDisk(lab), lab.folder / "flash"
    cluster = disk.start(lab.nodes(3, *FLASH, "--flash-dir", flash))
    step = put_backlog(cluster, durable=2)[0]
    files = set(flash.rglob("*"))

    disk.fill(cluster)
    if trigger:
        assert cluster.sluice("abort", "s", step, "--wait", 3).code == 75
        eventually(lambda: not files <= set(flash.rglob("*")), 5)
    disk.reboot(cluster)

    got = cluster.get(step)
    expect(got.out == content(step) or "aborted" in got.err, f"neither kept nor aborted: {got}")
