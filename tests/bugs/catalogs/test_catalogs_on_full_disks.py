"""Backlogs whose catalogs are away, when the nodes' own folders fill up."""

import shutil

from backlogs import STEPS, Backlog

from lab import MIB, Lab, eventually, expect, wait_until

DEEP = range(48)


def test_pages_fill_own_folder(lab: Lab) -> None:
    """Pages leave room for the ledger's copy, without which none of them is ever deleted."""
    backlog, nodes = Backlog(lab, 4, cells=64), range(4)
    cluster = backlog.cluster
    disks = [lab.device(cluster.state_folder(node).name, "32m") for node in nodes]
    backlog.pile_up()
    for disk in disks:
        (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - 6 * MIB))
    steps = STEPS + backlog.put_until_refused(STEPS)

    rewound = cluster.sluice("rewind", "s", steps)
    expect(rewound.code == 0, "the ledger cannot reach the disks")
    backlog.expect_whole(range(steps))
    expect(eventually(lambda: not any(map(backlog.on_disk, nodes))), "the pages stay for good")


def lose_a_node_beside_a_full_disk(lab: Lab) -> Backlog:
    backlog = Backlog(lab, 4, "--memory", "128MiB", cells=1 << 13)
    cluster = backlog.cluster
    disk = lab.device(cluster.state_folder(1).name, "32m")
    cluster.start_all()
    backlog.put(DEEP)
    wait_until(lambda: backlog.away() >= len(DEEP) * 2 // 3, "catalogs to leave")
    lab.spawn(
        "sh", "-c", f"while :; do cat /dev/zero >>{disk}/other 2>&-; : >full; sleep 0.02; done"
    )
    wait_until((lab.folder / "full").exists, "the disk to fill")  # A few blocks may stay free.
    cluster.wipe(3)
    cluster.await_status(lambda now: now["nodes"][3]["state"] == "dead")
    return backlog


def test_full_disk_stops_repair_of_backlog(lab: Lab) -> None:
    """Catalogs that cannot leave again do not keep the others from coming back."""
    backlog = lose_a_node_beside_a_full_disk(lab)
    expect(backlog.cluster.reaches(lambda now: now["protected"]), "the repair has stopped")
    expect(backlog.cluster.sluice("export", "--to", "saved").code == 0, "the export has stopped")
    backlog.cluster.wipe(0)
    backlog.expect_whole(DEEP)
