"""Times what a fixed array costs a put, and what xarray's engine costs a get.

It needs $SLUICE_CLUSTER, with 1 GiB free. The cases take turns, so that load meets all alike.
"""

import statistics
import time
import uuid
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import xarray

import sluice

SHAPE = (1024, 2048)
ROUNDS = 21
spent: dict[str, list[float]] = defaultdict(list)


@contextmanager
def timed(case: str) -> Iterator[None]:
    start = time.perf_counter()
    yield
    spent[case].append(time.perf_counter() - start)


def puts(client: sluice.Client) -> None:
    """A record of 16 MiB, and a curvilinear grid of that size."""
    rows, columns = np.indices(SHAPE) / 1000
    grid, record = 30 + 9 * rows + np.sin(columns), np.random.default_rng(0).random(SHAPE)
    cases = {"no grid": None, "plain grid": False, "fixed, put once": True, "fixed, repeated": True}
    streams = {case: uuid.uuid4().hex for case in cases}
    writers = {case: client.writer(stream) for case, stream in streams.items()}
    for step in range(ROUNDS):
        for case, fixed in cases.items():
            arrays = [sluice.Array("record", "float64", SHAPE)]
            values = {"record": record}
            if fixed is not None:
                arrays.append(sluice.Array("grid", "float64", SHAPE, fixed=fixed))
                values |= {"grid": grid} if step == 0 or case != "fixed, put once" else {}
            with timed(f"put: {case}" + ("" if step else ", first step")):
                writers[case].put(step, values, sluice.Declaration(arrays, consumers={"all": 1}))
            client.reader(streams[case], "all").release(step)
    for writer in writers.values():
        writer.close()


def gets(client: sluice.Client, shape: tuple[int, int], steps: int) -> None:
    stream, name = uuid.uuid4().hex, f"{steps} steps of {shape}"
    time_ = sluice.Array("time", "float64", units="hours since 2000-01-01", shared=True)
    layout = sluice.Declaration([time_, sluice.Array("a", "float32", shape)], consumers={"all": 1})
    values = np.random.default_rng(0).random(shape, np.float32)
    with client.writer(stream) as writer:
        for step in range(steps):
            writer.put(step, {"time": float(step), "a": values}, layout)
    opened = client.observer(stream).open(0)
    for _ in range(ROUNDS // 3):
        with timed(f"{name}: open the dataset"):
            dataset = xarray.open_dataset(stream, engine="sluice", cache=False)
        for _ in range(3):
            with timed(f"{name}: a step by get"):
                plain = opened["a"][...]
            with timed(f"{name}: a step by xarray"):
                shown = dataset.a[0].values
            with timed(f"{name}: of which indexing"):
                picked = dataset.a[0]
            with timed(f"{name}: of which reading"):
                picked.values  # noqa: B018
            assert np.array_equal(plain, shown)
        with timed(f"{name}: a point's series"):
            series = dataset.a[:, 5, 7].values
        assert (series == values[5, 7]).all()
    client.retire(stream, "all")


with sluice.connect() as connection:
    puts(connection)
    gets(connection, (2048, 4096), 2)
    gets(connection, (256, 256), 1000)
for label, seconds in spent.items():
    print(f"{label:50} {1000 * statistics.median(seconds):8.2f} ms")
