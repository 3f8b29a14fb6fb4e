"""Room that is kept as a precaution holds up no work that fits in memory."""

from functools import partial
from itertools import count

import pytest

from lab import KIB, MIB, Lab, LocalCluster, declaration, error_of, expect, filled, refusal_of


def behind_a_rank_that_ran_ahead(lab: Lab) -> LocalCluster:
    """Two complete steps, and all other room promised to steps that are nearly empty."""
    cluster, size = lab.up("--nodes", 5), 4 * MIB
    client = cluster.connect()
    with client.writer("done") as writer:
        for step in range(2):
            writer.put(step, filled(size), declaration(size))
    early, declared = client.writer("s", 0), declaration(size, participants=2)
    for step in count():
        if refusal_of(partial(early.put, step, filled(64 * KIB), declared, timeout=2)):
            break
    return cluster


@pytest.mark.parametrize("leaves_by", ["death", "drain"])
def test_promised_margin_stops_repair(lab: Lab, leaves_by: str) -> None:
    """Admission keeps enough free to rebuild what a lost node held."""
    cluster = behind_a_rank_that_ran_ahead(lab)
    if leaves_by == "drain":
        expect(cluster.sluice("drain", 4, "--wait", 15).code == 0, "the drain does not end")
        return
    cluster.kill(4)
    cluster.await_status(lambda status: status["nodes"][4]["state"] == "dead")
    expect(cluster.reaches(lambda status: status["protected"], 15), "nothing is rebuilt")


def test_one_ranks_puts_suspend_step(lab: Lab) -> None:
    """Two steps of 9 MiB fit in 82, though rank 0 makes many tiny puts and seals first."""
    client = lab.up().connect()
    ranks, part, values = 256, 16 * KIB, 2000
    declared = declaration(ranks * part, participants=ranks)
    writers = [client.writer("s", rank) for rank in range(ranks)]
    for step in range(2):
        for index in range(values):
            writers[0].put(step, filled(8), declared, start=(8 * index,), seal=index == values - 1)
        for rank in range(1, ranks):
            put = partial(writers[rank].put, step, filled(part), declared, start=(rank * part,))
            expect(error_of(partial(put, timeout=5)) is None, f"step {step} lost its room")


def put_rank_by_rank(lab: Lab, *parts: int) -> None:
    """A converter puts admitted steps rank by rank, as it reads the ranks' files."""
    client = lab.up("--nodes", 10).connect()
    ranks = 8
    for rank in range(ranks):
        writer = client.writer("s", rank)
        for step, part in enumerate(parts):
            declared = declaration(ranks * part, participants=ranks)
            put = partial(writer.put, step, filled(part), declared, start=(rank * part,))
            expect(refusal_of(partial(put, timeout=10)) is None, f"rank {rank} is held at {step}")
        writer.detach()


def test_early_rank_held_with_room(lab: Lab) -> None:
    put_rank_by_rank(lab, 12 * MIB, 12 * MIB)


def test_early_rank_held_behind_large_step(lab: Lab) -> None:
    """The first step would not fit if the other ranks made small puts, which they do not."""
    put_rank_by_rank(lab, 18 * MIB, 2 * MIB)


def take_turns(cluster: LocalCluster, ranks: int, *parts: int, timeout: float) -> None:
    """As above, but each rank is a client of its own, and has opened its writer beforehand."""
    writers = [cluster.connect().writer("s", rank, run="model") for rank in range(ranks)]
    for rank, writer in enumerate(writers):
        for step, part in enumerate(parts):
            declared = declaration(ranks * part, participants=ranks)
            put = partial(writer.put, step, filled(part), declared, start=(rank * part,))
            expect(refusal_of(partial(put, timeout=timeout)) is None, f"{rank} is held at {step}")


@pytest.mark.parametrize("small", [2 * MIB, 7 * MIB])
def test_ranks_in_turn_held(lab: Lab, small: int) -> None:
    take_turns(lab.up("--nodes", 10), 8, 18 * MIB, small, timeout=20)


def test_first_rank_in_turn_held(lab: Lab) -> None:
    """Its part of the second step is more than the reserve for a lost host."""
    take_turns(lab.up("--nodes", 14), 2, 110 * MIB, 40 * MIB, timeout=3)


def test_claim_blocks_second_open_step(lab: Lab) -> None:
    """Memory holds a step of each stream, and the one that a reader keeps open to compare."""
    client = lab.up().connect()
    large, small = 22 * MIB, 3 * MIB
    ocean, ice = client.writer("ocean"), client.writer("ice")
    ocean.put(0, filled(large), declaration(large))
    client.reader("ocean", "g").release(0)
    ice.put(0, filled(small), declaration(small))
    with client.reader("ice", "g").next() as step:
        put = partial(ice.put, 1, filled(small), declaration(small), timeout=10)
        expect(error_of(put) is None, "ice's second step waits in a nearly empty cluster")
        step.release()
