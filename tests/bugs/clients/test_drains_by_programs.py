"""A program that drains nodes keeps the cluster file true."""

import json
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import sluice
from lab import PATIENCE, Lab, Nodes, await_exit, error_of, eventually, expect, wait_until


def expect_founding_without_node_3(cluster: Nodes) -> None:
    cluster.processes[3].wait(PATIENCE)
    cluster.wipe(0, 1, 2)
    for node in range(3):
        cluster.start(node)
    cluster.accept_loss(0, 1, 2)
    expect(
        cluster.reaches(lambda status: status["quorum"], PATIENCE), "it waits for the drained node"
    )


def test_library_drain_blocks_founding(lab: Lab) -> None:
    """The nodes that a cluster has left found it anew."""
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.start(3)
    cluster.await_protected(4)
    cluster.connect().drain_node(3)
    expect_founding_without_node_3(cluster)


def test_drain_outruns_the_nodes_note(lab: Lab) -> None:
    """They do so too if the drain did not find the node's note. Here it looks in another folder."""
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.start(3)
    cluster.await_protected(4)
    wait_until((cluster.folder / "cluster.founded-3").exists, "the note")
    (lab.folder / "copy").mkdir(0o700)
    for name in "cluster.json", "cluster.key":
        shutil.copy(cluster.folder / name, "copy")
    sluice.connect("copy/cluster.json").drain_node(3)
    shutil.copy("copy/cluster.json", cluster.file)
    expect_founding_without_node_3(cluster)


def test_hung_cluster_file_blocks_drain(lab: Lab) -> None:
    """A drain ends by its timeout, although the cluster file's folder hangs."""
    cluster = lab.up("--nodes", 5)
    shared = lab.folder / "shared"
    shared.mkdir()
    server = lab.spawn("bindfs", "-f", cluster.folder, shared)
    wait_until(shared.is_mount, "the shared folder")
    client = sluice.connect(shared / "cluster.json")
    server.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        try:
            call = pool.submit(error_of, lambda: client.drain_node(4, timeout=2))
            ended = eventually(call.done, 15)
        finally:
            server.send_signal(signal.SIGCONT)
    expect(ended, "the drain outlasted its timeout")


def test_drain_after_chdir_strands_cluster(lab: Lab) -> None:
    """A program that named the cluster file by a relative path may change its folder."""
    cluster = lab.up()
    cluster.put(0, b"kept")
    cluster.up("--nodes", 6)
    cluster.await_protected(6)
    os.chdir(lab.folder)
    client = sluice.connect("cluster/cluster.json")
    (lab.folder / "run").mkdir()
    os.chdir("run")
    for founder in cluster.nodes(0, 1, 2):
        client.drain_node(founder["id"])
        await_exit([founder["pid"]])
    expect(cluster.gives(0, b"kept", wait=5), "cluster.json lists only nodes that have left")


def test_parallel_drains_stay_listed(lab: Lab) -> None:
    """Each host of a shrinking job drains its own node. A founding anew would await those."""
    cluster = lab.nodes(3)
    cluster.start_all()
    for node in range(3, 7):
        cluster.start(node)
    cluster.await_protected(7)
    leaving = {node: cluster.connect() for node in range(3, 7)}
    with ThreadPoolExecutor(len(leaving)) as pool:
        list(pool.map(lambda node: leaving[node].drain_node(node), leaving))
    listed = json.loads(cluster.file.read_text())["nodes"]
    expect([node["id"] for node in listed] == [0, 1, 2], listed)
