"""The `sluice down` of release 0.1.0 leaves a newer cluster alone."""

from lab import SLUICE, Lab, expect, release, run


def test_release_0_1_takes_down_new_cluster(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    cluster.put(0, b"unread")
    down = run(
        release("0.1.0") / "bin/sluice" if trigger else SLUICE, "down", "--dir", cluster.folder
    )
    cluster.sluice("up", "--dir", cluster.folder, "--wait", 10)
    expect(cluster.gives(0, b"unread", wait=5), f"an unreleased step is gone after {down}")
