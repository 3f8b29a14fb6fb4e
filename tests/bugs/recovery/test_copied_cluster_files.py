"""Each host has its own copy of the cluster file, as `sluice init` tells its user to arrange."""

import shutil
import signal

from lab import Lab, Nodes, expect, wait_until

DATA_LOST = 6


def start_with_copies(lab: Lab) -> Nodes:
    cluster = lab.nodes(3)
    for node in range(3):
        copy = shutil.copytree(cluster.folder, lab.folder / f"etc-{node}")
        cluster.start(node, "--cluster", copy / cluster.file.name)
    cluster.await_protected(3)
    return cluster


def expect_news_of_a_loss_after_the_first_has_stopped(cluster: Nodes) -> None:
    cluster.kill(0, how=signal.SIGTERM)
    cluster.put(0, b"acknowledged")

    cluster.wipe(0, 1, 2)
    cluster.found_anew()
    for step in (1, 2):
        cluster.put(step, b"later")
    first = cluster.sluice("next", "s", "--consumer", 0)
    expect(first.code == DATA_LOST, f"step 0 was passed over in silence: {first}")


def test_early_stop_hides_later_loss(lab: Lab) -> None:
    """The first node stops while no step is unreleased, and the others go on and lose a step."""
    cluster = start_with_copies(lab)
    wait_until((lab.folder / "etc-0/cluster.founded-0").exists, "the note of the founding")
    expect_news_of_a_loss_after_the_first_has_stopped(cluster)


def test_stop_before_founding_is_noted(lab: Lab) -> None:
    """The same, if that node stops before it has noted the founding."""
    cluster = start_with_copies(lab)
    cluster.kill(0)
    for note in (lab.folder / "etc-0").glob("cluster.founded*"):
        note.unlink()
    expect_news_of_a_loss_after_the_first_has_stopped(cluster)


def test_a_good_stop_is_known_from_copies(lab: Lab) -> None:
    """Every node stops with no step unreleased, so the next job's streams are in no doubt."""
    cluster = start_with_copies(lab)
    notes = [lab.folder / f"etc-{node}/cluster.founded-{node}" for node in range(3)]
    wait_until(lambda: all(note.exists() for note in notes), "the notes of the founding")
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.wipe(0, 1, 2)
    cluster.start_all()
    expect(not cluster.status()["may_lack_streams"], "its new streams are in doubt")
