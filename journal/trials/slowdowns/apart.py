"""64 ranks put 256 KiB each at random moments within 100 ms, and 16 then read slices likewise.

It prints the medians, over the steps, of the slowest put and of the slowest get, in ms. Give it a
build's PATH and PYTHONPATH.
"""

import multiprocessing
import os
import random
import subprocess
import tempfile
import time
from typing import Any

import numpy as np

import sluice

WRITERS, READERS, LEVELS, CELLS, STEPS = 64, 16, 16, 4096, 25


def rank_main(number: int, barrier: Any, times: Any) -> None:
    draw, client, writes = random.Random(number), sluice.connect(), number < WRITERS
    whole = np.arange(LEVELS * WRITERS * CELLS, dtype="i4").reshape(LEVELS, -1)
    array = sluice.Array("a", "i4", whole.shape)
    declared = sluice.Declaration([array], participants=WRITERS, consumers={"g": READERS})
    end: Any = client.writer("s", number) if writes else client.reader("s", "g", number - WRITERS)
    for step in range(STEPS):
        own = (whole[:, number * CELLS :][:, :CELLS] if writes else whole[number - WRITERS]) + step
        for turn_of_writers in (True, False):
            barrier.wait(60)
            if writes != turn_of_writers:
                continue
            time.sleep(draw.uniform(0, 0.1))
            began = time.monotonic()
            if writes:
                end.put(step, {"a": own}, declared, start=(0, number * CELLS))
            else:
                opened = end.open(step)
                got = opened["a"][number - WRITERS]
            times[step * (WRITERS + READERS) + number] = time.monotonic() - began
            if not writes:
                assert np.array_equal(got, own)
                opened.release()


with tempfile.TemporaryDirectory() as folder:
    os.environ.update(SLUICE_CLUSTER=folder, SLUICE_RUN="model")
    up = ["sluice", "up", "--dir", folder, "--nodes=16", "--memory=128MiB", "--flash=0"]
    subprocess.run(up, check=True, capture_output=True)
    try:
        count = WRITERS + READERS
        shared = (
            multiprocessing.Barrier(count),
            multiprocessing.Array("d", STEPS * count, lock=False),
        )
        ranks = [multiprocessing.Process(target=rank_main, args=(n, *shared)) for n in range(count)]
        for rank in ranks:
            rank.start()
        for rank in ranks:
            rank.join()
        assert not any(rank.exitcode for rank in ranks)
    finally:
        subprocess.run(["sluice", "down", "--dir", folder, "--discard"], capture_output=True)
took = 1e3 * np.array(shared[1]).reshape(STEPS, -1)[1:]
print(*(f"{np.median(part.max(1)):.2f}" for part in (took[:, :WRITERS], took[:, WRITERS:])))
