"""Restarted ranks that add thousands of arrays in another order stop all streams for many seconds.

Cause: `BatchJudge::TakeSeries` in src/core/rules/batch_rules.cpp halves a series down to single
puts, and for each part `FindInSeries` (src/core/steps/series.cpp) opens and sorts the whole held
series. That is quadratic within one entry of the log, if the arrays' boxes differ.

Rule: judge a repeated series in one pass over it and the held ones, or bound the work of an entry.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import sluice
from lab import Lab, declaration, error_of, expect, filled, open_bug

RANKS = 6
LENGTHS = {f"station{number}": 1 + number % 97 for number in range(6000)}


@open_bug("reordered_repeat_freezes_every_node")
def test_reordered_repeat_freezes_every_node(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--memory", "256MiB")
    arrays = [sluice.Array(name, "float32", (RANKS, length)) for name, length in LENGTHS.items()]
    layout = sluice.Declaration(arrays, participants=RANKS, consumers={"g": 1})

    def write(rank: int, shuffles: bool) -> None:
        names = random.Random(rank).sample(list(LENGTHS), len(LENGTHS)) if shuffles else LENGTHS
        writer = cluster.connect().writer("s", rank, run="model")
        with writer.begin(0, layout) as draft:
            for name in names:
                draft.add({name: np.ones((1, LENGTHS[name]), "float32")}, start=(rank, 0))
        writer.detach()

    for rank in range(RANKS):
        write(rank, shuffles=False)
    client = cluster.connect()
    other, reader = client.writer("other"), client.reader("other", "g")
    with ThreadPoolExecutor(RANKS) as pool:
        repeats = [pool.submit(write, rank, trigger) for rank in range(RANKS)]
        step, longest = 0, 0.0
        while not all(repeat.done() for repeat in repeats):
            began = time.monotonic()
            assert error_of(lambda: other.put(step, filled(10), declaration(10))) is None  # noqa: B023
            reader.next().release()
            step, longest = step + 1, max(longest, time.monotonic() - began)
    print([repeat.exception() for repeat in repeats])
    expect(longest < 1.5, f"another stream's step of 10 bytes took {longest:.1f} s")
