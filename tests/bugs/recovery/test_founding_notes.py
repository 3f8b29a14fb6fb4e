"""The notes by which empty nodes know that their cluster had been founded."""

import shutil

import pytest

from lab import SLUICE, Lab, Nodes, expect, run


def used_cluster(lab: Lab) -> Nodes:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"acknowledged")
    return cluster


@pytest.mark.parametrize("note", ["node.json", "cluster.founded"])
def test_k01_wiped_nodes_silent(lab: Lab, note: str) -> None:
    """Scripts hear that every node has lost its ledger, if either note is left."""
    cluster = used_cluster(lab)
    first = cluster.status()["founding"]
    beside = cluster.folder / "cluster.founded"
    assert cluster.reaches(lambda _: beside.exists())
    if note == "node.json":
        cluster.power_off(0, 1, 2)
        beside.unlink()
        for node in range(3):
            shutil.rmtree(cluster.state_folder(node) / "ledger")
    else:
        cluster.wipe(0, 1, 2)
    cluster.start_all()
    cluster.put(2, b"the producer goes on")

    expect(cluster.sluice("next", "s", "--consumer", 0).code == 6, "step 0 was passed over")
    status = cluster.status()
    expect(status["may_lack_streams"] and status["founding"] != first, status)


def test_down_leaves_no_note_of_the_founding(lab: Lab) -> None:
    """A cluster that was taken down on purpose starts again with no doubt."""
    cluster = used_cluster(lab)
    for node in range(3):
        run(SLUICE, "down", "--dir", cluster.state_folder(node), "--discard").must()
    cluster.kill(0, 1, 2)
    cluster.start_all()
    expect(not cluster.status()["may_lack_streams"], "its new streams are in doubt")
