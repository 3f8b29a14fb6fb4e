"""What Python hands to xarray and to dask."""

from functools import partial

import dask
import numpy as np
import pytest
import xarray

import sluice
from lab import Lab, error_of, expect


def test_loop_frees_delayed(lab: Lab) -> None:
    """A loop does not release a step whose variable dask has wrapped."""
    cluster = lab.up()
    client = cluster.connect()
    arrays = [sluice.Array("a", "uint8", (4,)), sluice.Array("time", "float64", ())]
    layout = sluice.Declaration(arrays, consumers={"g": 1})
    with client.writer("s") as writer:
        for step in range(3):
            writer.put(step, {"a": np.ones(4, np.uint8), "time": np.array(float(step))}, layout)

    def sums_by_time() -> dict[float, object]:
        steps = client.reader("s", "g")
        return {float(step["time"][()]): dask.delayed(np.sum)(step["a"]) for step in steps}

    error_of(sums_by_time)
    expect(cluster.steps() == [0, 1, 2], "steps were freed before their field was read")


def test_loop_frees_delayed_step(lab: Lab) -> None:
    """Nor one that is itself a task's argument."""
    cluster = lab.up()
    cluster.put(0, b"1234")
    cluster.sluice("close", "s").must()

    def start_tasks() -> None:
        for step in cluster.connect().reader("s", "consumers"):
            step["bytes"][0]
            dask.delayed(len)(step)

    error_of(start_tasks)
    expect(cluster.steps() == [0], "the step was freed before its task ran")


@pytest.mark.parametrize("holder", ["closure", "partial"])
def test_block_frees_step_of_closure(lab: Lab, holder: str) -> None:
    """Nor does a block release one that a function of the program's own is yet to read."""
    cluster = lab.up()
    cluster.put(0, b"1234")
    tasks = []

    def start_task() -> None:
        with cluster.connect().reader("s", "consumers").next() as step:
            read = partial(sluice.Step.read, step) if holder == "partial" else lambda: step.read()
            tasks.append(dask.delayed(read)())

    error_of(start_task)
    assert tasks
    expect(cluster.steps() == [0], "the step was freed before its task ran")


def test_a_reading_method_is_like_any_other(lab: Lab) -> None:
    """Two are equal, and calling one lets no block release the step."""
    cluster = lab.up()
    cluster.put(0, b"1234")
    step = cluster.connect().reader("s", "consumers").next()
    first, second = step.read, step.read
    expect(first == second and first.__qualname__ == "Step.read", first)
    first()
    expect(error_of(lambda: step.__exit__(None)) and cluster.steps() == [0], "it was freed")


def test_dataarray_of_unnamed_axes(lab: Lab) -> None:
    """xarray takes a variable whose axes have no names, as it takes a NumPy array."""
    cluster = lab.up()
    cluster.put(0, b"1234")
    variable = cluster.connect().reader("s", "consumers").next()["bytes"]
    assert not variable.dims
    try:
        values = xarray.DataArray(variable).values.tobytes()
    except ValueError:
        values = None
    expect(values == b"1234", "xarray refused the variable")


def test_empty_times_are_floats(lab: Lab) -> None:
    """A rank whose selection is empty gets the types that the others get."""
    client = lab.up().connect()
    times = sluice.Array("seen", "int32", (4,), dims=["n"], units="days since 2000-01-01", fill=-1)
    with client.writer("s") as writer:
        layout = sluice.Declaration([times], consumers={"g": 1})
        writer.put(0, {"seen": np.arange(4, dtype=np.int32)}, layout)
    step = client.reader("s", "g").next()
    assert step.to_xarray(isel={"n": slice(2, 4)})["seen"].dtype.kind == "M"
    empty = step.to_xarray(isel={"n": slice(4, 4)})["seen"]
    expect(empty.dtype.kind == "M", f"no times have the type {empty.dtype}")
