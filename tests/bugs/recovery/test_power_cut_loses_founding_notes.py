"""A real power cut takes the notes beside the cluster file, so nodes that come back without their
folders found a new cluster by themselves, and nobody is told that acknowledged puts are gone.

Trigger: each host has its copy of the cluster file on another disk than its state folder, as the
manual advises. Power fails before that file system's next commit after a start (5 s on ext4, 30 s
on XFS), and the state folders were on disks that do not outlast it, or are mounted late.
Cause: src/wire/settings_file.cpp. WriteText syncs the draft and renames it, but never syncs the
folder. The first put waits for the note to be written, which is therefore not enough.
"""

import shutil

from lab import Lab, expect, open_bug


@open_bug("power_cut_loses_founding_notes")
def test_power_cut_loses_founding_notes(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    roots = [lab.disk(f"root-{node}", "32m") for node in range(3)]
    for root in roots:
        shutil.copytree(cluster.folder, root.folder / "etc")
        root.mount_again()
    for node, root in enumerate(roots):
        cluster.start(node, "--cluster", root.folder / "etc" / "cluster.json")
    cluster.put(0, b"acknowledged")

    cluster.pause(0, 1, 2)
    for root in roots:
        assert list(root.folder.glob("etc/cluster.founded*"))
        if trigger:
            root.cut_power()
    cluster.wipe(0, 1, 2)
    for node, root in enumerate(roots):
        root.mount_again()
        print(*(root.folder / "etc").iterdir())
        cluster.start(node)

    status = cluster.await_status(lambda now: now["quorum"] or now["missing_nodes"])
    expect(
        not status["quorum"] or status["may_lack_streams"],
        f"it was founded anew in silence: {cluster.get(0, wait=1)}",
    )
