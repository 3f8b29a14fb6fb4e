"""The ledger on hung folders, on slow links, and through a long outage."""

import signal
import time
from pathlib import Path

import numpy as np
import pytest

import sluice
from lab import (
    MIB,
    Lab,
    Network,
    declaration,
    error_of,
    eventually,
    expect,
    filled,
    run,
    wait_until,
)


@pytest.mark.usefixtures("one_run")
def test_outage_fills_memory(lab: Lab) -> None:
    """A node does not keep growing while its clients wait for a quorum."""
    ranks, boxes = 64, 2000
    cluster = lab.up("--nodes", 5)
    array = sluice.Array("a", "uint8", (ranks * boxes, 16), fill=0)
    step = sluice.Declaration([array], participants=ranks, consumers={"g": 1})
    writers = [cluster.connect().writer("s", participant=rank) for rank in range(ranks)]
    cluster.connect().declare("s", 0, step)
    survivors = [Path(f"/proc/{node['pid']}/status") for node in cluster.nodes(0, 1)]
    random = np.random.default_rng(0)
    pieces = [
        [
            sluice.Piece("a", np.ones((1, width), np.uint8), (box * ranks + rank, int(width) - 1))
            for box, width in enumerate(random.integers(1, 9, boxes))
        ]
        for rank in range(ranks)
    ]
    cluster.kill(2, 3, 4)

    def resident() -> int:
        sizes = (status.read_text().split("RssAnon:")[1].split()[0] for status in survivors)
        return sum(map(int, sizes)) << 10

    before = resident()
    puts = [writer.start_put(0, own, step) for writer, own in zip(writers, pieces, strict=True)]
    grew = eventually(lambda: resident() > before + 12 * MIB, seconds=24)
    cluster.up()
    for put in puts:
        error_of(put.wait)
    expect(not grew, "every repeat of a waiting put is kept")


def test_hung_folder_stops_leader(lab: Lab) -> None:
    """While the nodes' folders hang, steps go on, also when a node has a warning to log."""
    real, mounted = lab.folder / "real", lab.folder / "mounted"
    real.mkdir()
    mounted.mkdir()
    file_system = lab.spawn("bindfs", "-f", real, mounted)
    wait_until(mounted.is_mount, "the mount")
    cluster = lab.up("--nodes", 5, name="mounted/cluster")
    client = sluice.connect(real / "cluster/cluster.json")
    model, reader = client.writer("s"), client.reader("s", "g", timeout=20)

    def hand_over(steps: range) -> None:
        for step in steps:
            model.put(step, filled(8), declaration(8), timeout=20)
            reader.next().release()
            time.sleep(0.05)

    hand_over(range(10))
    follower = next(node["pid"] for node in cluster.nodes() if not node["leader"])
    file_system.send_signal(signal.SIGSTOP)
    try:
        run("kill", "-STOP", follower).must()
        time.sleep(1)  # Long enough to be shunned, which the leader logs.
        run("kill", "-CONT", follower).must()
        refusal = error_of(lambda: hand_over(range(10, 150)))
    finally:
        file_system.send_signal(signal.SIGCONT)
    expect(refusal is None, refusal)


def test_large_entry_livelock(lab: Lab) -> None:
    """On slow links, a declaration of 1 MB takes seconds, and not dozens of elections."""
    network = Network()
    cluster = lab.nodes(5, "--memory", "256MiB", network=network)
    cluster.start_all()
    for node in range(5):
        slow = ["root", "tbf", "rate", "20mbit", "burst", "256kb", "latency", "20ms"]
        run(*network.on(node), "tc", "qdisc", "add", "dev", "eth0", *slow).must()
    client = cluster.connect()
    large = declaration(16, attrs={"history": "x" * 1_000_000})
    refusal = error_of(lambda: client.declare("s", 0, large, timeout=12))
    expect(refusal is None, refusal)
