"""A durable step is lost in a reboot, although the only abort of it failed.

Trigger: the state folders are full, so the abort ends with `unavailable`. All hosts then reboot.
The window is not milliseconds, but as long as the folders stay full. By the code a rewind does the
same, and so does the last release, whose restarted consumer then gets `data_lost`.
Cause: src/node/upkeep/unclaimed.cpp. FreeMayBeUndone keeps the bytes only of skipped steps and
those of `keep_newest`, so Keeper::OnChanges deletes all others before their end is on disk.
"""

from lab import Lab, eventually, expect, open_bug
from lab.flash import FLASH, content, put_backlog
from lab.full_disk import FullDisk


@open_bug("failed_abort_destroys_durable_step")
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
