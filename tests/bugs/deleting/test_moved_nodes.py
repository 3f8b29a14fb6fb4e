"""Nodes of a shared folder go on from other hosts."""

import json
import shutil
import signal
import socket
from pathlib import Path

import pytest
from operating import Process, log_in, stop

from history.network import Network
from lab import MIB, PATIENCE, SLUICE, Cluster, Lab, Status, eventually, expect, noise, run

DATA_LOST = 6


class Site:
    """Seven hosts, each with its own name and /dev/shm. Node i is founded on host i."""

    def __init__(self, lab: Lab) -> None:
        self.lab = lab
        self.network = Network()
        self.places = [self.network.on(host) for host in range(7)]
        self.cluster = lab.use(Cluster(lab.folder / "cluster"))
        self.nodes = {node: self.spawn(node, node) for node in range(5)}
        self.cluster.await_protected(5)

    def on(self, host: int) -> list[object]:
        own = f"mkdir -p /dev/shm/h{host}; mount --bind /dev/shm/h{host} /dev/shm"
        script = f'hostname {self.network.address(host)}; {own}; exec "$@"'
        return [*self.places[host], "unshare", "--uts", "--mount", "sh", "-c", script, "-", SLUICE]

    def spawn(self, node: int, host: int) -> Process:
        words = ["--dir", self.cluster.folder, "--nodes", 5, "--id", node, "--run", 1]
        sizes = ["--memory", "64MiB", "--threads", 1]
        return self.lab.spawn(*self.on(host), "node", *words, *sizes, start_new_session=True)

    def start(self, node: int, host: int) -> None:
        self.nodes[node] = self.spawn(node, host)

    def stop(self, *nodes: int) -> None:
        stop([self.nodes[node] for node in nodes])

    def reboot(self, host: int) -> None:
        shutil.rmtree(f"/dev/shm/h{host}")

    def await_up(self, count: int) -> None:
        self.cluster.await_status(lambda status: up(status) == count)


def up(status: Status) -> int:
    return sum(node["up"] for node in status["nodes"]) if status["quorum"] else 0


def test_nodes_that_move_together(lab: Lab) -> None:
    """Two founders go on from spare hosts, and are later restarted there."""
    site = Site(lab)
    cluster = site.cluster
    site.stop(3, 4)
    for host in (3, 4):
        site.reboot(host)
    site.await_up(3)
    site.start(3, 5)
    site.start(4, 6)
    expect(cluster.reaches(lambda status: up(status) == 5), cluster.file.read_text())
    for node in (3, 4):
        site.stop(node)
        site.await_up(4)
        site.start(node, node + 2)
        expect(cluster.reaches(lambda status: up(status) == 5), cluster.file.read_text())
    cluster.sluice("drain", 4).must()
    site.nodes[4].wait(PATIENCE)
    site.start(4, 6)
    expect(cluster.reaches(lambda status: up(status) == 5), "the drained node did not rejoin")


def test_stale_memory_passes_for_renamed_host(lab: Lab) -> None:
    """A node is started on its first host again, while a step needs the second's memory."""
    site = Site(lab)
    cluster = site.cluster
    site.stop(4)
    site.await_up(4)
    site.start(4, 5)
    cluster.await_protected(5)
    cluster.put(0, noise(8 * MIB))
    site.stop(3, 4)
    site.reboot(3)  # Only this host loses anything.
    site.start(3, 3)
    site.await_up(4)
    site.start(4, 4)
    back = site.nodes[4]
    assert eventually(
        lambda: back.poll() is not None or cluster.status()["buffers"][0]["state"] == "lost"
    )
    expect(back.poll() == 1 and cluster.get(0, wait=1).code != DATA_LOST, "the step is called lost")
    site.start(4, 5)
    expect(cluster.gives(0, noise(8 * MIB)), "the step is not back")


@pytest.mark.parametrize("cleared_by", ["clean", "down"])
def test_founder_without_record_gives_old_host(lab: Lab, cleared_by: str) -> None:
    """A founder's id runs on a spare host, and its folder has been cleared."""
    site = Site(lab)
    cluster = site.cluster
    if cleared_by == "clean":
        site.stop(4)
        site.reboot(4)
        site.await_up(4)
        site.start(4, 5)
        cluster.await_protected(5)
        site.stop(4)
        run(*site.on(5), "clean", "--discard").must()
    else:
        cluster.sluice("drain", 4).must()
        site.nodes[4].wait(PATIENCE)
        run(*site.on(4), "down", "--dir", cluster.folder).must()
    site.await_up(4)
    site.start(4, 5)

    def is_back(status: Status) -> bool:
        hosts = {n["id"]: n["address"].split(":")[0] for n in status["nodes"] if n["up"]}
        return status["protected"] and hosts.get(4) == site.network.address(5)

    expect(cluster.reaches(is_back), cluster.file.read_text())


@pytest.mark.parametrize("signed", [True, False])
def test_up_on_the_first_host_again_drops_steps(lab: Lab, signed: bool) -> None:
    """A cluster's folder is in a home that two login hosts share."""
    log_in(lab, "first")
    cluster = lab.up()
    cluster.kill(how=signal.SIGTERM)
    log_in(lab, "second")
    cluster.up()  # No step is unreleased, so it may.
    cluster.sluice("rewind", "s", 0).must()
    cluster.put(0, b"acknowledged", "--attempt", 1)
    cluster.kill(how=signal.SIGTERM)
    log_in(lab, "first")
    if not signed:  # As earlier releases leave it.
        for file in Path("/dev/shm").glob("*/machine"):
            file.unlink()
        for file in cluster.folder.glob("*/node.json"):
            file.write_text(json.dumps(json.loads(file.read_text()) | {"signed_on": ""}))
    again = cluster.sluice("up", "--dir", cluster.folder)
    expect(again.code == 1, again)
    log_in(lab, "second")
    cluster.up()
    expect(cluster.gives(0, b"acknowledged"), "the step is gone")


def test_a_host_that_is_only_renamed_keeps_its_steps(lab: Lab) -> None:
    cluster = lab.up()
    cluster.put(0, b"kept")
    for name in ("second", "third"):
        cluster.kill()
        socket.sethostname(name)
        cluster.up()
        expect(cluster.gives(0, b"kept"), name)


def test_holder_refuses_spare_host(lab: Lab) -> None:
    """A lost host's node goes on from a spare, with the recipe's two commands in its order."""
    site = Site(lab)
    site.stop(4)
    site.reboot(4)
    site.await_up(4)
    words = ["--dir", site.cluster.folder, "--id", 4, "--run", 1]
    holder = lab.spawn(*site.on(5), "discard-on-exit", *words, start_new_session=True)
    expect(not eventually(lambda: holder.poll() is not None, 1), "it did not wait for the node")
    site.start(4, 5)
    site.cluster.await_protected(5)
    stop([holder])
    expect(not list(Path("/dev/shm/h5").iterdir()), "the arena outlasts the job")
