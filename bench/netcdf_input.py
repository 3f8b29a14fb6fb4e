"""Times reads of a stream through netCDF, against Sluice's own gets.

It needs $SLUICE_CLUSTER with 1 GiB free: sluice run --netcdf -- python3 netcdf_input.py
Each case goes through all steps, in a file that it has just opened. The cases take turns.
"""

import ctypes
import itertools
import statistics
import time
import uuid
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

import sluice

ROUNDS = 7
ctypes.CDLL("libnetcdf.so", ctypes.RTLD_GLOBAL)
LIBRARY = ctypes.CDLL(None)


def compare(client: sluice.Client, names: int, shape: tuple[int, ...], steps: int) -> None:
    stream = uuid.uuid4().hex
    values = np.random.default_rng(0).random(shape, np.float32)
    arrays = [sluice.Array(f"v{number}", values.dtype, shape) for number in range(names)]
    declaration = sluice.Declaration(arrays, consumers={"all": 1})
    with client.writer(stream) as writer:
        for step in range(steps):
            writer.put(step, {array.name: values + step for array in arrays}, declaration)
    opened, file = [client.observer(stream).open(step) for step in range(steps)], ctypes.c_int()
    into, series = np.empty((names, *shape), np.float32), np.empty(steps, np.float32)
    targets = {array.name: to for array, to in zip(arrays, into, strict=True)}

    def get(number: int, start: list[int], count: list[int], to: Any) -> Callable[[], object]:
        slab = np.array(start).ctypes, np.array(count).ctypes
        return partial(LIBRARY.nc_get_vara_float, file, number + 1, *slab, to.ctypes)

    fields = list(itertools.product(range(steps), range(names)))
    cases: dict[str, list[Callable[[], object]]] = {
        "own get": [partial(step.read_into, targets) for step in opened],
        "by variable": [get(n, [step, 0, 0, 0], [1, *shape], into[n]) for step, n in fields],
        "by level": [
            get(n, [step, level, 0, 0], [1, 1, *shape[1:]], into[n, level])
            for step, n in fields
            for level in range(shape[0])
        ],
        "one point": [get(0, [0, 0, 5, 7], [steps, 1, 1, 1], series)],
    }
    spent: dict[str, list[float]] = {case: [] for case in cases}
    for _, (case, calls) in itertools.product(range(ROUNDS), cases.items()):
        into[...] = series[...] = 0
        assert LIBRARY.nc_open(f"sluice:{stream}".encode(), 0, ctypes.byref(file)) == 0
        start = time.perf_counter()
        failures = [call() for call in calls]
        spent[case].append((time.perf_counter() - start) / steps)
        LIBRARY.nc_close(file)
        assert not any(failures)
        last = values + (steps - 1)
        assert series[-1] == last[0, 5, 7] if case == "one point" else (into == last).all()
    client.retire(stream, "all")
    medians = (f"{case} {1000 * statistics.median(each):.3f}" for case, each in spent.items())
    print(f"{steps} steps of {names} x {values.nbytes >> 10} KiB, ms a step:", ", ".join(medians))


with sluice.connect() as connection:
    compare(connection, 1, (32, 512, 512), 24)
    compare(connection, 8, (16, 256, 256), 24)
    compare(connection, 40, (1, 180, 360), 60)
    compare(connection, 1, (4, 128, 128), 1000)
