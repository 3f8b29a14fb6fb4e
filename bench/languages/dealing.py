"""Times how fast small steps are dealt to many workers, and taken from many streams.

It needs a running cluster in $SLUICE_CLUSTER, with 1 GiB a node, and checks every step.
"""

import multiprocessing
import uuid
from collections.abc import Iterable
from time import perf_counter

import numpy as np

import sluice

STEPS = 1920
LAYOUT = sluice.Declaration([sluice.Array("n", "int64")], consumers={"bench": 1})


def new_backlog(steps: int) -> str:
    stream = uuid.uuid4().hex
    with sluice.connect().writer(stream) as writer:
        for number in range(steps):
            writer.put(number, {"n": np.int64(number)}, LAYOUT)
    return stream


def read(steps: Iterable[sluice.Step]) -> list[tuple[int, float]]:
    """Each step's value, and when it was released."""
    done = []
    for step in steps:
        value = int(step["n"][()])
        step.release()
        done.append((value, perf_counter()))
    return done


def work(stream: str) -> list[tuple[int, float]]:
    return read(sluice.connect().worker(stream, "bench"))


def report(what: str, done: list[tuple[int, float]], streams: int) -> None:
    values, times = zip(*done, strict=True)
    assert sorted(values) == sorted([*range(STEPS // streams)] * streams)
    print(f"{what}: {len(done) / (max(times) - min(times)):,.0f} steps a second", flush=True)


if __name__ == "__main__":
    report("a reader", read(sluice.connect().reader(new_backlog(STEPS), "bench")), 1)
    for count in (1, 4, 16, 64):
        with multiprocessing.Pool(count) as pool:
            shares = pool.map(work, [new_backlog(STEPS)] * count)
        report(f"{count} workers", [each for share in shares for each in share], 1)
    client = sluice.connect()
    for count in (1, 16, 160):
        readers = [client.reader(new_backlog(STEPS // count), "bench") for _ in range(count)]
        report(f"any of {count} streams", read(client.any_of(readers)), count)
