"""The notes beside the cluster file outlast a power cut, so a total loss is reported."""

import shutil

from lab import Lab, expect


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
    # A put waits for only two of the three.
    assert sum(any(root.folder.glob("etc/cluster.founded*")) for root in roots) >= 2
    for root in roots if trigger else []:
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
