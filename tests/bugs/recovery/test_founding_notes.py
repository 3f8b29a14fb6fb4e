"""The notes by which empty nodes know that their cluster had been founded."""

import json
import shutil
import signal

import pytest

from lab import SLUICE, Lab, Nodes, expect, run
from lab.disks import fill_up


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
    beside = [cluster.folder / f"cluster.founded-{node}" for node in range(3)]
    assert cluster.reaches(lambda _: all(path.exists() for path in beside))
    if note == "node.json":
        cluster.power_off(0, 1, 2)
        for node in range(3):
            beside[node].unlink()
            shutil.rmtree(cluster.state_folder(node) / "ledger")
    else:
        cluster.wipe(0, 1, 2)
    cluster.found_anew()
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


@pytest.mark.parametrize("drained", [False, True])
def test_first_node_takes_founding_note(lab: Lab, drained: bool) -> None:
    """The first node's folder is taken down, and the others go on and lose a step."""
    cluster = lab.nodes(4)
    cluster.start_all()
    if drained:
        cluster.sluice("drain", 0).must()
        assert cluster.processes[0].wait() == 0
    cluster.sluice("down", "--dir", cluster.state_folder(0)).must()
    cluster.put(0, b"acknowledged")
    cluster.wipe(1, 2, 3)
    cluster.found_anew(*range(1 if drained else 0, 4))
    cluster.put(2, b"later")
    expect(cluster.sluice("next", "s", "--consumer", 0).code == 6, "step 0 was passed over")


def test_stale_end_notes_hide_loss(lab: Lab) -> None:
    """The cluster file's disk is full when the nodes start again after a clean stop."""
    cluster = lab.nodes(3)
    disk = lab.device("home", "1m")
    run("mv", cluster.folder, disk).must()
    cluster.folder.symlink_to(disk / cluster.folder.name)
    cluster.start_all()
    assert cluster.reaches(lambda _: len(list(cluster.folder.glob("cluster.founded-?"))) == 3)
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    fill_up(disk)
    cluster.start_all()
    cluster.put(0, b"acknowledged")
    cluster.wipe(0, 1, 2)
    cluster.found_anew()
    cluster.put(2, b"later")
    expect(cluster.sluice("next", "s", "--consumer", 0).code == 6, "step 0 was passed over")


@pytest.mark.parametrize("discards", [False, True])
def test_discarded_job_holds_up_the_next(lab: Lab, discards: bool) -> None:
    """A job reuses the cluster file on cleared disks, after one that left nothing to wait for."""
    cluster = lab.nodes(3)
    for node in range(3):
        cluster.start(node, flags=["--discard-on-exit"] if discards else [])
    cluster.await_protected(3)
    cluster.put(0, b"saved")
    (cluster.sluice("export", "--to", "saved") if discards else cluster.release(0)).must()
    cluster.await_protected(3)
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.wipe(0, 1, 2)
    for node in range(3):
        cluster.start(node)
    expect(cluster.reaches(lambda now: now["quorum"], 15 if discards else 60), "it waits")
    expect(cluster.status()["may_lack_streams"] == discards, "it misreports the last job's end")


def test_a_job_may_follow_one_of_an_earlier_release(lab: Lab) -> None:
    """The notes of its end have only the keys that release 0.3.0 wrote."""
    cluster = lab.nodes(3)
    note = {"cluster_id": json.loads(cluster.file.read_text())["cluster_id"], "founding": 12345}
    for node in range(3):
        for kind in ("founded", "ended"):
            (cluster.folder / f"cluster.{kind}-{node}").write_text(json.dumps(note))
        cluster.start(node)
    expect(cluster.reaches(lambda now: now["quorum"]), "it waits")
    expect(not cluster.status()["may_lack_streams"], "it misreports the last job's end")


def test_a_full_folder_is_no_proof_that_the_cluster_is_new(lab: Lab) -> None:
    cluster = lab.nodes(3)
    disk = lab.device("home", "1m")
    run("mv", cluster.folder, disk).must()
    cluster.folder.symlink_to(disk / cluster.folder.name)
    fill_up(disk)
    cluster.found_anew()
    cluster.sluice("forget").must()
    cluster.put(0, b"acknowledged")
    cluster.wipe(0, 1, 2)
    cluster.found_anew()
    cluster.put(2, b"later")
    expect(cluster.sluice("next", "s", "--consumer", 0).code == 6, "step 0 was passed over")
