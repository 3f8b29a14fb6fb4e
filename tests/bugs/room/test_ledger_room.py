"""The ledger's memory needs no sizing, and nothing uses up other streams' part of it."""

from functools import partial
from itertools import count

import numpy as np
import pytest

import sluice
from lab import KIB, MIB, Lab, declaration, error_of, eventually, expect, filled


def boxes_of(rank: int, ranks: int, boxes: int, seed: int = 0) -> list[sluice.Piece]:
    """Of 8 bytes each, with no pattern."""
    own = np.random.default_rng(seed).permutation(ranks * boxes).reshape(ranks, boxes)[rank]
    ones = np.ones(8, np.uint8)
    return [sluice.Piece("a", ones, (8 * k,)) for k in own.tolist()]


def put_rank(client: sluice.Client, rank: int, ranks: int, boxes: int, wait: float = 60) -> None:
    declared = declaration(8 * ranks * boxes, participants=ranks, fill_timeout=600)
    with client.writer("s", rank, timeout=wait) as writer:
        writer.put(0, boxes_of(rank, ranks, boxes), declared, timeout=wait)


def refusal_of_new(client: sluice.Client, stream: str) -> sluice.SluiceError | None:
    def put() -> None:
        with client.writer(stream, timeout=10) as writer:
            writer.put(0, filled(8), declaration(8), timeout=10)

    return error_of(put)


def test_borrowing_step_blocks_new_streams(lab: Lab) -> None:
    client = lab.up("--memory", "128MiB").connect()
    for rank in range(64):
        put_rank(client, rank, 64, 2000)
    for stream in range(5):
        expect(refusal_of_new(client, f"result{stream}") is None, "the ledger is full")


def test_k34_out_of_order_stalls(lab: Lab) -> None:
    client, boxes = lab.up().connect(), 12_000
    declared = declaration(16 * boxes, participants=2, fill_timeout=600)
    swapped, other = client.writer("s", 0), client.writer("s", 1)
    for step in (0, 1):
        put = partial(other.put, step, boxes_of(1, 2, boxes, step), declared, timeout=10)
        expect(error_of(put) is None, "step 1 waits for step 0")
    for step in (1, 0):
        put = partial(swapped.put, step, boxes_of(0, 2, boxes, step), declared, timeout=10)
        expect(error_of(put) is None, "step 1 waits for step 0")


def test_small_node_joining_stalls_step(lab: Lab) -> None:
    cluster, ranks = lab.nodes(3, "--memory", "400MiB"), 200
    cluster.start_all()
    client = cluster.connect()
    for rank in range(ranks - 1):
        put_rank(client, rank, ranks, 2500)
    cluster.start(3, "--memory", "64MiB")
    expect(eventually(lambda: cluster.processes[3].poll(), 30), "the node was not refused")
    assert b"is smaller than the others" in cluster.log_file(3).read_bytes()
    error = error_of(lambda: put_rank(client, ranks - 1, ranks, 2500, wait=10))
    expect(error is None, error)
    cluster.start(3, "--memory", "400MiB")
    cluster.await_status(lambda status: len(status["nodes"]) == 4)


def test_moves_overfill_ledger(lab: Lab) -> None:
    fragments = ["--min-fragment", "4KiB", "--max-fragment", "4KiB"]
    cluster = lab.up("--nodes", 5, "--flash", "2GiB", *fragments)
    client = cluster.connect()
    writer = client.writer("backlog")
    for step in range(20):
        writer.put(step, filled(8 * MIB), declaration(8 * MIB))
    for step in count(20):
        if error_of(partial(put_many_arrays, writer, step, 3, how_many=200)):
            break
    for node in range(3):
        cluster.sluice("add", "--dir", cluster.folder).must()
        cluster.sluice("drain", node, "--wait", 25)
        expect(refusal_of_new(client, f"new{node}") is None, "the ledger is full")


@pytest.mark.parametrize("steps", [(1, 2, 3), (0, 10, 20, 30)])
def test_ledger_backlog_blocks_gapped_stream(lab: Lab, steps: tuple[int, ...]) -> None:
    """No backlog blocks the step that a reader needs next, however the stream numbers its steps."""
    client = lab.up().connect()
    first, *later = steps
    ice, reader = client.writer("ice"), client.reader("ice", "g")
    ice.put(first, filled(KIB), declaration(KIB))
    previous = reader.next()

    probes, held = client.writer("probes"), 0
    while not error_of(partial(probes.put, held, filled(KIB), declaration(KIB), timeout=2)):
        held += 1

    for step in later:  # The reader takes differences, so it releases a step once it has the next.
        put = partial(ice.put, step, filled(KIB), declaration(KIB), timeout=30)
        expect(error_of(put) is None, f"the backlog of another stream blocks step {step}")
        current = reader.next()
        previous.release()
        previous = current


def put_many_arrays(writer: sluice.Writer, step: int, timeout: float, how_many: int = 800) -> None:
    """800 arrays are about 150 KiB of records, which never leave the ledger."""
    names = [f"a{array}_{step}" for array in range(how_many)]
    arrays = [sluice.Array(name, "uint8", (8,)) for name in names]
    data = {name: np.ones(8, np.uint8) for name in names}
    writer.put(step, data, sluice.Declaration(arrays, consumers={"g": 1}), timeout=timeout)


def test_later_step_takes_gap_fillers_records(lab: Lab) -> None:
    """Room is kept for a number that was skipped, so the step that a reader needs next gets in."""
    client = lab.up().connect()
    ice, reader = client.writer("ice"), client.reader("ice", "g", timeout=10)
    kept_open = []
    for step in range(2):
        put_many_arrays(ice, step, 10)
        kept_open.append(reader.next())

    probes, held = client.writer("probes"), 0
    while not error_of(partial(probes.put, held, filled(KIB), declaration(KIB), timeout=2)):
        held += 1

    error_of(partial(put_many_arrays, ice, 3, 2))  # It may get in, or wait.
    expect(error_of(partial(put_many_arrays, ice, 2, 20)) is None, "step 3 took the room of step 2")
