"""Voters that are dead, late or rebooted, and what the ledger makes of them."""

import shutil
import signal

import pytest

from lab import KIB, Lab, LocalCluster, eventually, expect, noise, run


def lose_ledgers(cluster: LocalCluster, nodes: list[int]) -> None:
    """Every host loses its power, and these nodes their copies of the ledger too."""
    cluster.power_off()
    for node in nodes:
        shutil.rmtree(cluster.folder / f"node-{node}" / "ledger")


def test_newer_voter_ignored(lab: Lab) -> None:
    """A voter with a newer log, which starts after the others were put back, rejoins them."""
    cluster = lab.nodes(5)
    cluster.start_all()
    cluster.kill(*range(5), how=signal.SIGTERM)
    folders = [f(n) for n in range(4) for f in (cluster.state_folder, cluster.memory_folder)]
    for folder in folders:
        run("cp", "-a", folder, f"{folder}-old").must()
    cluster.start_all()
    for step in range(60):
        cluster.put(step, b"new")
    cluster.kill(*range(5), how=signal.SIGTERM)
    for folder in folders:
        shutil.rmtree(folder)
        shutil.move(f"{folder}-old", folder)
    for node in range(4):
        cluster.start(node)
    cluster.await_status(lambda status: status["nodes"] and status["nodes"][4]["state"] == "dead")

    cluster.start(4)
    rejoined = cluster.reaches(
        lambda status: status["nodes"][4]["voter"] and status["nodes"][4]["up"]
    )
    expect(rejoined, "node 4 runs, and stays dead")


@pytest.mark.parametrize("at_once", [False, True])
def test_lost_voters_hide_streams(lab: Lab, at_once: bool) -> None:
    """When all voters lose their disks, a consumer is told, and not left to wait."""
    cluster = lab.up("--nodes", 8)
    voters = [node["id"] for node in cluster.await_protected()["nodes"] if node["voter"]]
    copies = [cluster.folder / f"node-{node}/ledger/ledger.copy" for node in range(8)]
    assert cluster.reaches(lambda _: all(copy.exists() for copy in copies))
    cluster.put(0, b"acknowledged", stream="ocean")
    others = [copy for node, copy in enumerate(copies) if node not in voters]
    if not at_once:
        eventually(lambda: any(b"ocean" in copy.read_bytes() for copy in others), seconds=20)
    lose_ledgers(cluster, voters)
    cluster.up_in_vain()
    cluster.await_refusal(*voters)
    told = cluster.sluice("next", "ocean", "--consumer", 0, "--wait", 3)
    expect(told.code == 75 and all(f"node-{node}'" in told.err for node in voters), told)
    accepted = cluster.sluice("recover", "--accept-loss")
    expect(accepted.code == 0 and b"forgotten" in accepted.out, accepted)
    told = cluster.sluice("next", "ocean", "--consumer", 0, "--wait", 10 if at_once else 30)
    hears_of_doubt = told.code == 75 and "one of those that were lost" in told.err
    expect(told.code == 6 or (at_once and hears_of_doubt), told)


def test_k30_salvage_awaits_drained_node(lab: Lab) -> None:
    """A salvage from the copy of a node with no vote does not wait for one that was drained."""
    cluster = lab.up("--nodes", 7)
    nodes = cluster.await_protected()["nodes"]
    leaving = [node["id"] for node in nodes if not node["voter"]][-1]
    cluster.sluice("drain", leaving).must()
    lose_ledgers(cluster, [node["id"] for node in nodes if node["voter"]])
    started = cluster.sluice("up", "--dir", cluster.folder, "--wait", 60, "--accept-loss-after", 0)
    expect(started.code == 0, started)


def test_k07_reboot_drops_surviving_steps(lab: Lab) -> None:
    """When three voters of nine nodes reboot, the steps in memory are reported lost."""
    cluster = lab.up("--nodes", 9)
    steps = [noise(32 * KIB, step) for step in range(10)]
    for step, data in enumerate(steps):
        cluster.put(step, data)
    voters = [node["id"] for node in cluster.await_protected()["nodes"] if node["voter"]]
    cluster.reboot(*voters[:3])
    for step in range(len(steps)):
        got = cluster.sluice("get", "s", step, "--observe", "-o", "-")
        expect(got.code == 6 and not got.out, got)


def test_dead_voters_keep_cluster_unprotected(lab: Lab) -> None:
    """Protection returns after the loss of one of four hosts, also if that had two voters."""
    cluster = lab.up("--nodes", 6, "--hosts", "a,b,c,d,a,a")
    lost = [node["id"] for node in cluster.await_protected()["nodes"] if node["host"] == "a"]
    cluster.kill(*lost)
    cluster.await_status(lambda now: all(now["nodes"][node]["state"] == "dead" for node in lost))
    expect(cluster.reaches(lambda now: now["protected"]), "it stays unprotected")


def test_empty_voter_waits_for_silent_one(lab: Lab) -> None:
    """With one voter empty, calls wait for a silent one until the operator gives that up."""
    cluster = lab.nodes(5)
    cluster.start_all()
    cluster.put(0, b"kept")
    cluster.pause(2, 3, 4)
    cluster.kill(2, 4)
    cluster.power_off(3)
    for node in (2, 3):
        cluster.start(node)
    cluster.await_status(lambda now: now["missing_nodes"] == [4])
    expect(cluster.sluice("recover").code == 75, "it went on unasked")
    cluster.sluice("recover", "--accept-loss").must()
    expect(cluster.status()["quorum"], "the ledger waits for the fifth")
    # The fifth may have held the only record of its release.
    expect(cluster.get(0).code == 6, "the step in memory was not reported lost")
    cluster.start(4)
    cluster.await_protected(5)


def test_salvage_awaits_drained_joiner(lab: Lab) -> None:
    """Nor does a salvage wait for a drained node that was no founder."""
    cluster = lab.nodes(6)
    cluster.start_all()
    cluster.start(6)
    status = cluster.await_protected(7)
    survivor = next(node["id"] for node in status["nodes"] if not node["voter"])
    copy = cluster.state_folder(survivor) / "ledger/ledger.copy"
    assert eventually(lambda: cluster.address(6).encode() in copy.read_bytes(), seconds=20)
    cluster.power_off(survivor)
    cluster.await_status(lambda now: now["nodes"][survivor]["state"] == "dead")
    cluster.sluice("drain", 6).must()
    cluster.power_off(*cluster.running())
    for node in range(6):
        if node != survivor:
            shutil.rmtree(cluster.state_folder(node) / "ledger")
        cluster.start(node, "--accept-loss-after", 0)
    expect(cluster.reaches(lambda now: now["quorum"], 10), "it waits for node 6")
