"""An abort that failed costs no durable step in a reboot."""

from lab import THREE, Lab, eventually, expect
from lab.disks import fill_up
from lab.flash import FLASH, content, durable_steps, put_backlog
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


def test_failed_abort_destroys_durable_step_on_full_flash(lab: Lab, trigger: bool) -> None:
    """Puts wait for the room of its files."""
    disk = FullDisk(lab)
    cluster = disk.start(lab.nodes(3, "--flash", "24MiB", "--flash-dir", lab.folder / "flash"))
    last = 0
    while cluster.try_put(last, content(last), wait=4).code == 0:
        last += 1
    durable = durable_steps(cluster)[:4]

    disk.fill(cluster)
    if trigger:
        for step in durable:
            assert cluster.sluice("abort", "s", step, "--wait", 1).code == 75
        for more in range(last, last + 4):
            cluster.try_put(more, content(more), wait=4)
    disk.reboot(cluster)

    for step in durable:
        got = cluster.get(step)
        expect(got.out == content(step) or "aborted" in got.err, f"neither kept nor aborted: {got}")


def test_abort_makes_room_on_a_disk_that_others_have_filled(lab: Lab, trigger: bool) -> None:
    """The spill files and the ledger's copy share it, and neither waits for the other."""
    device = lab.device("shared", "400m")
    cluster = lab.nodes(3, *FLASH)
    for node in THREE:
        cluster.start(node, "--state-dir", device / str(node))
    cluster.await_protected(3)
    durable = put_backlog(cluster)
    files = set(device.rglob("segment-*"))

    if trigger:
        fill_up(device)
    for attempt in range(100):  # The first entries still fit in each file's last block.
        rewound = cluster.sluice("rewind", f"other-{attempt}", 0, "--wait", 10)
        expect(rewound.code == 0, rewound.err)
    aborted = cluster.sluice("abort", "s", durable[0], "--wait", 10)
    expect(aborted.code == 0, aborted.err)
    expect(eventually(lambda: not files <= set(device.rglob("segment-*"))), "its files stay")


def test_refilled_disk_stops_aborts(lab: Lab, trigger: bool) -> None:
    """Others take the room that each abort makes."""
    device = lab.device("shared", "400m")
    cluster = lab.nodes(3, *FLASH)
    for node in THREE:
        cluster.start(node, "--state-dir", device / str(node))
    cluster.await_protected(3)
    durable = put_backlog(cluster)

    for step in durable[:4]:
        for _ in range(2):
            if trigger:
                fill_up(device)
            for attempt in range(40):  # The first entries still fit in each file's last block.
                rewound = cluster.sluice("rewind", f"other-{attempt}", 0, "--wait", 10, quiet=True)
                expect(rewound.code == 0, rewound.err)
        aborted = cluster.sluice("abort", "s", step, "--wait", 10)
        expect(aborted.code == 0, aborted.err)
