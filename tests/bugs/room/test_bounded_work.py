"""No legal call takes a node past its memory, or stops it for everyone else."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import sluice
from lab import MIB, Lab, LocalCluster, Network, declaration, error_of, expect, filled, run

LONG = {"history": "x" * 900_000}


def peak_bytes(cluster: LocalCluster) -> int:
    return max(int(node["peak_rss_bytes"]) for node in cluster.nodes())


def put_scattered(client: sluice.Client, ranks: int, boxes: int, consumers: int = 1) -> None:
    """Step 0 of "s", whose boxes have no pattern."""
    array = sluice.Array("a", "uint8", (ranks * boxes * 8,), fill=0)
    declared = sluice.Declaration([array], participants=ranks, consumers={"g": consumers})
    ones = np.ones(8, np.uint8)
    for rank, own in enumerate(
        np.random.default_rng(1).permutation(ranks * boxes).reshape(ranks, -1)
    ):
        with client.writer("s", rank) as writer:
            pieces = [sluice.Piece("a", ones[: 1 + k % 7], (8 * k,)) for k in own.tolist()]
            writer.put(0, pieces, declared)


def test_row_get_swamps_every_node(lab: Lab) -> None:
    cluster, side = lab.up(), 1000
    client = cluster.connect()
    field = np.random.default_rng(0).integers(0, 255, (side, side), np.uint8)
    declared = sluice.Declaration([sluice.Array("t", "uint8", field.shape)], consumers={"g": 1})
    columns = [sluice.Piece("t", field[:, k : k + 1], (0, k)) for k in range(side)]
    client.writer("s").put(0, columns, declared)

    got = np.zeros_like(field)
    rows = [sluice.Piece("t", got[k : k + 1], (k, 0)) for k in range(side)]
    client.reader("s", "g").next().read_into(rows)
    assert np.array_equal(got, field)
    expect(peak_bytes(cluster) <= 64 * MIB, peak_bytes(cluster))


def test_k39_get_plans_pass_memory(lab: Lab) -> None:
    cluster, readers = lab.up("--memory", "96MiB"), 32
    client = cluster.connect()
    with client.writer("earlier") as writer:  # So the arenas' pages count.
        writer.put(0, filled(55 * MIB), declaration(55 * MIB))
    client.reader("earlier", "g").release(0)
    put_scattered(client, 100, 1000, readers)
    together = threading.Barrier(readers)

    def read(rank: int) -> int:
        step = cluster.connect().reader("s", "g", rank).next()
        together.wait()
        return int(step["a"][:].sum())

    with ThreadPoolExecutor(readers) as pool:
        assert set(pool.map(read, range(readers))) == {sum(1 + k % 7 for k in range(100_000))}
    expect(peak_bytes(cluster) <= 96 * MIB, peak_bytes(cluster))


def test_k39_restart_passes_memory(lab: Lab) -> None:
    """A node that restarts does not take back the memory that its arena has lent to the ledger."""
    cluster = lab.nodes(3, "--memory", "128MiB")
    cluster.start_all()
    put_scattered(cluster.connect(), 100, 2000)
    arena = next(cluster.memory_folder(0).rglob("*arena*"))
    before = most = arena.stat().st_blocks
    cluster.kill(0)
    with ThreadPoolExecutor(1) as pool:
        restart = pool.submit(cluster.start_all)
        while not restart.done():
            most = max(most, arena.stat().st_blocks)
            time.sleep(0.002)
        restart.result()
    expect((most - before) * 512 < 4 * MIB, "the loan was held twice")


@pytest.mark.usefixtures("one_run")
def test_long_requests_pass_memory(lab: Lab) -> None:
    """Many ranks wait for room, each with its copy of a long declaration."""
    cluster, ranks = lab.up(), 144
    client = cluster.connect()
    client.writer("s").put(0, filled(8), declaration(8))
    declared = declaration(ranks, participants=ranks, queue_limit=1, attrs=LONG)
    clients = [cluster.connect() for _ in range(ranks)]
    writers = [each.writer("s", rank) for rank, each in enumerate(clients)]
    puts = [w.start_put(1, filled(1), declared, start=(r,)) for r, w in enumerate(writers)]
    # These are answered only after the requests before them have been read.
    for each in clients:
        each.status()
    client.reader("s", "g").release(0)
    for put in puts:
        put.wait()
    expect(peak_bytes(cluster) <= 64 * MIB, peak_bytes(cluster))


def test_long_replies_pass_memory(lab: Lab) -> None:
    """Many readers are told of a long declaration at once."""
    cluster, ranks = lab.up(), 144
    declared = declaration(8, consumers={"g": ranks}, attrs=LONG)
    writer = cluster.connect().writer("s")
    writer.put(0, filled(8), declared, seal=False)
    clients = [cluster.connect() for _ in range(ranks)]
    with ThreadPoolExecutor(ranks) as pool:
        steps = [pool.submit(each.reader("s", "g", r).next) for r, each in enumerate(clients)]
        for each in clients:
            each.status()
        writer.put(0, [], declared)
        assert all(step.result().attrs == LONG for step in steps)
    expect(peak_bytes(cluster) <= 64 * MIB, peak_bytes(cluster))


def test_paused_readers_hold_up_no_long_reply(lab: Lab) -> None:
    """What the kernel does not take of their replies fills the room for those."""
    for side in "rw":
        run("sysctl", "-w", f"net.ipv4.tcp_{side}mem=4096 65536 131072").must()
    cluster, paused = lab.up(), 18
    declared = declaration(8, consumers={"g": paused + 4}, attrs=LONG)
    writer = cluster.connect().writer("s")
    writer.put(0, filled(8), declared, seal=False)
    ranks = lab.rank(f"""
        import threading
        for rank in range({paused}):
            each = sluice.connect()
            threading.Thread(target=each.reader("s", "g", rank).next).start()
            each.status()
        print()
        time.sleep(600)
    """)
    ranks.send_signal(signal.SIGSTOP)
    writer.put(0, [], declared)
    for rank in range(paused, paused + 4):
        expect(error_of(cluster.connect().reader("s", "g", rank).next) is None, "it got no turn")


@pytest.mark.usefixtures("one_run")
def test_dead_host_blocks_long_requests(lab: Lab) -> None:
    """A host vanishes while its ranks send long declarations. Another stream's put goes on."""
    network, host = Network(), 10
    cluster = lab.nodes(3, "--memory", "64MiB", network=network)
    cluster.start_all()
    program = """
        writers = [sluice.connect().writer("s", rank) for rank in range(192)]
        declared = declaration(192, participants=192, attrs={"history": "x" * 400_000})
        print()
        sys.stdin.readline()
        puts = [w.start_put(0, filled(1), declared, start=(r,)) for r, w in enumerate(writers)]
        time.sleep(0.3)  # Most are then under way.
        print("sending")
        time.sleep(600)
    """
    job = lab.rank(program, *network.on(host))
    assert job.stdin is not None
    assert job.stdout is not None
    other = cluster.connect().writer("other")
    slow = ["root", "tbf", "rate", "100mbit", "burst", "64k", "latency", "200ms"]
    run(*network.on(host), "tc", "qdisc", "replace", "dev", "eth0", *slow).must()
    job.stdin.write(b"\n")
    job.stdin.flush()
    assert b"sending\n" in iter(job.stdout.readline, b"")
    run(*network.on(host), "ip", "link", "set", "eth0", "down").must()
    job.kill()
    declared = declaration(8, attrs={"grid": "y" * 20_000})
    error = error_of(lambda: other.put(0, filled(8), declared, timeout=15))
    expect(error is None, error)
