"""The `sluice down` of release 0.1.0 deletes a newer cluster with its unreleased steps, and exits
with 0 without a word.

Trigger: after an upgrade, a script or a shell whose PATH still has the old command. There is no
`--discard`.
Cause: 0.1.0 deletes whatever its `node.json` files describe, and this release keeps their name and
fields (src/launch/node_folder.cpp).
"""

from lab import SLUICE, Lab, expect, open_bug, release, run


@open_bug("release_0_1_takes_down_new_cluster")
def test_release_0_1_takes_down_new_cluster(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    cluster.put(0, b"unread")
    down = run(
        release("0.1.0") / "bin/sluice" if trigger else SLUICE, "down", "--dir", cluster.folder
    )
    cluster.sluice("up", "--dir", cluster.folder, "--wait", 10)
    expect(cluster.gives(0, b"unread", wait=5), f"an unreleased step is gone after {down}")
