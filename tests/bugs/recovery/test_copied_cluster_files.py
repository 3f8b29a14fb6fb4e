"""Each host has its own copy of the cluster file, as `sluice init` tells its user to arrange."""

import shutil
import signal

from lab import Lab, expect

DATA_LOST = 6


def test_early_stop_hides_later_loss(lab: Lab) -> None:
    """The first node stops while no step is unreleased, and the others go on and lose a step."""
    cluster = lab.nodes(3)
    for node in range(3):
        copy = shutil.copytree(cluster.folder, lab.folder / f"etc-{node}")
        cluster.start(node, "--cluster", copy / cluster.file.name)
    cluster.await_protected(3)
    cluster.kill(0, how=signal.SIGTERM)
    cluster.put(0, b"acknowledged")

    cluster.wipe(0, 1, 2)
    cluster.start_all()
    for step in (1, 2):
        cluster.put(step, b"later")
    first = cluster.sluice("next", "s", "--consumer", 0)
    expect(first.code == DATA_LOST, f"step 0 was passed over in silence: {first}")
