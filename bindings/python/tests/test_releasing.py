"""Only an explicit end or a real read releases a step, and an interrupt drops nothing."""

import contextlib
import inspect
import os
import pickle
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import dask.array
import dask.bag
import numpy as np
import pytest

import sluice
from sluice import Array, Client, Step, errors
from support import PATIENCE, declare, held_steps, put_steps, running_cluster

WRAPPERS: dict[str, Callable[[Step], object]] = {
    "loop_frees_lazy": lambda step: step.to_xarray(lazy=True).chunk()["sst"].expand_dims("time"),
    "loop_frees_pickled": lambda step: pickle.dumps(step["sst"]),
    "loop_frees_probed_scalar": lambda step: dask.array.from_array(step["time"]),
    "an unnamed scalar": lambda step: dask.array.from_array(step["time"], name=False),
    "read and wrapped": lambda step: (step["time"][()], dask.array.from_array(step["sst"])),
}


def put_dataset(client: Client, stream: str) -> None:
    time = Array("time", "f8", units="hours since 2026-01-01", shared=True)
    sst = Array("sst", "f4", (4, 6), dims=("lat", "lon"), attrs={"coordinates": "time"})
    with client.writer(stream) as writer:
        writer.put(0, {"time": np.array(6.0), "sst": np.ones((4, 6), "f4")}, declare(time, sst))


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_a_loop_keeps_a_step_that_was_handed_on(client: Client, stream: str, wrapper: str) -> None:
    put_dataset(client, stream)
    with pytest.raises(errors.InvalidArgumentError, match=r"call step\.release"):
        [WRAPPERS[wrapper](step) for step in client.reader(stream, "analysis")]
    assert held_steps(client, stream) == [0]


def test_a_block_keeps_a_step_that_was_handed_on(client: Client, stream: str) -> None:
    put_dataset(client, stream)
    step = client.reader(stream, "analysis").next()
    with pytest.raises(errors.InvalidArgumentError, match=r"call step\.release"), step:
        lazy = step.to_xarray(lazy=True)
    assert float(lazy["sst"].sum()) == 24
    step.release()
    assert held_steps(client, stream) == []


def test_an_observers_block_needs_no_release(client: Client, stream: str) -> None:
    put_dataset(client, stream)
    with client.observer(stream).latest() as step:
        assert float(step.to_xarray(lazy=True)["sst"].sum()) == 24


def test_a_relay_has_read_what_it_puts(client: Client, stream: str) -> None:
    put_dataset(client, stream)
    with client.writer(f"{stream}-copy") as writer:
        for step in client.reader(stream, "analysis"):
            writer.put(step.number, dict(step), step.declaration)
    assert held_steps(client, stream) == []


def test_a_rank_that_reads_nothing_has_read(client: Client, stream: str) -> None:
    put_dataset(client, stream)
    assert [step["sst"][0:0, 0:0].size for step in client.reader(stream, "analysis")] == [0]
    assert held_steps(client, stream) == []


def test_interrupted_next_skips_step(
    client: Client, stream: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt(*_: object) -> None:
        raise KeyboardInterrupt

    with client.writer(stream) as writer:
        put_steps(writer, range(3))
    reader = client.reader(stream, "analysis")
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):  # noqa: PT012
        patch.setattr(Step, "__init__", interrupt)
        reader.next()
    assert [int(step["n"][()]) for step in reader] == [0, 1, 2]


@contextlib.contextmanager
def interrupted() -> Iterator[None]:
    """The block must wait until it is."""
    previous = signal.signal(signal.SIGALRM, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):  # noqa: PT012
        signal.setitimer(signal.ITIMER_REAL, 1)
        yield
    signal.signal(signal.SIGALRM, previous)


@pytest.mark.parametrize("first", ["close", "wait"])
def test_repeated_close_drops_put(client: Client, stream: str, first: str) -> None:
    declaration = declare(Array("a", "f8"), queue_limit=1)
    writer = client.writer(stream)
    writer.put(0, {"a": 0.0}, declaration)
    pending = writer.start_put(1, {"a": 1.0}, declaration)
    with interrupted():
        writer.close() if first == "close" else pending.wait()
    with pytest.raises(errors.CancelledError):
        writer.close()


def test_loop_forgets_release(tmp_path: Path) -> None:
    with running_cluster(tmp_path) as file, sluice.connect(file) as client:
        with client.writer("sea") as writer:
            put_steps(writer, range(2))
        pids = [node.pid for node in client.status().nodes]
        reader = client.reader("sea", "analysis")
        steps = iter(reader)
        step = next(steps)
        assert step["n"][()] == 0
        step.timeout = 1
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        with pytest.raises(errors.RetryableError):
            next(steps)
        step.timeout = reader.timeout
        with running_cluster(tmp_path):
            assert [int(each["n"][()]) for each in reader] == [1]
            assert held_steps(client, "sea") == []


LENDERS: dict[str, Callable[[Step], Any]] = {
    "a variable's read": lambda step: dask.delayed(step["sst"].read)(),
    "a variable's indexing": lambda step: dask.delayed(step["sst"].__getitem__)(0),
    "read": lambda step: dask.delayed(step.read)("sst"),
    "to_xarray": lambda step: dask.delayed(step.to_xarray)(),
    "values": lambda step: dask.delayed(lambda all: [each[...] for each in all])(step.values()),
    "items": lambda step: dask.delayed(lambda all: dict(all)["sst"][...])(step.items()),
    "a bag of steps": lambda step: dask.bag.from_sequence([step]).map(Step.read),
    "a bag's argument": lambda step: dask.bag.range(1, 1).map(lambda _, its: its.read(), step),
    "a partial read": lambda step: dask.delayed(partial(step["sst"].read, 0))(),
    "a partial read_into": lambda step: dask.delayed(
        partial(step.read_into, {"time": np.empty(())})
    )(),
}


@pytest.mark.parametrize("lender", LENDERS)
@pytest.mark.parametrize("ending", ["block", "loop"])
def test_loop_frees_delayed_read(client: Client, stream: str, lender: str, ending: str) -> None:
    put_dataset(client, stream)
    steps = iter(client.reader(stream, "analysis"))
    step = next(steps)
    assert step["time"][()] == 6
    task = LENDERS[lender](step)
    with pytest.raises(errors.InvalidArgumentError, match=r"call step\.release"):
        next(steps) if ending == "loop" else step.__exit__(None)
    task.compute(scheduler="synchronous")
    assert held_steps(client, stream) == [0]


def test_a_block_keeps_a_step_whose_read_waits_for_a_thread(client: Client, stream: str) -> None:
    put_dataset(client, stream)
    step, go = client.reader(stream, "analysis").next(), threading.Event()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(go.wait, PATIENCE)
        with pytest.raises(errors.InvalidArgumentError, match=r"call step\.release"), step:
            future = pool.submit(step["sst"].read)
        go.set()
        assert future.result().sum() == 24


def test_methods_that_were_called_or_dropped_keep_no_step(client: Client, stream: str) -> None:
    put_dataset(client, stream)
    with ThreadPoolExecutor(1) as pool, client.reader(stream, "analysis").next() as step:
        read, rows, unread = step["sst"].read, iter(step["sst"]), step["time"]
        assert read(0).sum() + pool.submit(step["sst"].read).result().sum() == 30
        assert list(inspect.signature(step["sst"].read).parameters) == ["index", "out"]
        cycle: list[object] = [step.read]
        cycle.append(cycle)
        del cycle
    assert held_steps(client, stream) == []
    del rows, unread


def test_a_variables_read_can_be_pickled(client: Client, stream: str) -> None:
    put_dataset(client, stream)
    step = client.reader(stream, "analysis").next()
    assert pickle.loads(pickle.dumps(step["sst"].read))(0).sum() == 6
