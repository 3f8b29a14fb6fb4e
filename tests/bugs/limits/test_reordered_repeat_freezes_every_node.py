"""Restarted ranks that add thousands of arrays in another order do not hold the nodes up."""

import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import sluice
from lab import Lab, expect
from lab.deep_backlogs import control_seconds

RANKS = 6
LENGTHS = {f"station{number}": 1 + number % 97 for number in range(6000)}


@pytest.mark.parametrize("absent", [0, 1], ids=["complete", "unfinished"])
def test_reordered_repeat_freezes_every_node(lab: Lab, trigger: bool, absent: int) -> None:
    cluster = lab.nodes(3, "--memory", "256MiB")
    cluster.start_all()
    ranks = RANKS + absent
    arrays = [sluice.Array(name, "float32", (ranks, length)) for name, length in LENGTHS.items()]
    layout = sluice.Declaration(arrays, participants=ranks, consumers={"g": 1}, fill_timeout=600)

    def write(rank: int, shuffles: bool) -> None:
        names = random.Random(rank).sample(list(LENGTHS), len(LENGTHS)) if shuffles else LENGTHS
        writer = cluster.connect().writer("s", rank, run="model")
        with writer.begin(0, layout) as draft:
            for name in names:
                draft.add({name: np.ones((1, LENGTHS[name]), "float32")}, start=(rank, 0))
        writer.detach()

    for rank in range(RANKS):
        write(rank, shuffles=False)
    before = control_seconds(cluster, 2)
    with ThreadPoolExecutor(RANKS) as pool:
        for repeat in [pool.submit(write, rank, trigger) for rank in range(RANKS)]:
            repeat.result()
    spent = control_seconds(cluster, 2) - before
    print(f"{spent:.2f} s")
    expect(spent < 1.5, f"the repeats took {spent:.1f} s of a node's control thread")
