"""Only `release` releases a step, and a loop or block that forgets it says so."""

import contextlib
import itertools
import os
import pickle
import signal
import sys
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import dask.array
import dask.bag
import numpy as np
import pytest

import sluice
from sluice import Array, Client, Reader, Step, errors
from support import (
    backlog,
    declare,
    held_steps,
    read_all,
    running_cluster,
    wait_until,
)


class BugInUserCodeError(Exception):
    pass


def refused(step: int = 0) -> contextlib.AbstractContextManager[object]:
    advice = r"add the line `step\.release\(\)` .* or `step\.keep\(\)`"
    return pytest.raises(errors.InvalidArgumentError, match=f"step {step} .* {advice}")


def put_dataset(client: Client, stream: str) -> None:
    time = Array("time", "f8", units="hours since 2026-01-01", shared=True)
    sst = Array("sst", "f4", (4, 6), dims=("lat", "lon"), attrs={"coordinates": "time"})
    with client.writer(stream) as writer:
        writer.put(0, {"time": np.array(6.0), "sst": np.ones((4, 6), "f4")}, declare(time, sst))


TASKS: dict[str, Callable[[Step], Any]] = {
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
    "a closure": lambda step: dask.delayed(lambda: step.read())(),
}
USES: dict[str, Callable[[Step], object]] = {
    "nothing": lambda step: None,
    "a whole read": Step.read,
    "an empty read": lambda step: step["sst"][0:0, 0:0],
    "loop_frees_lazy": lambda step: step.to_xarray(lazy=True).chunk()["sst"].expand_dims("time"),
    "loop_frees_pickled": lambda step: pickle.dumps(step["sst"]),
    "loop_frees_probed_scalar": lambda step: dask.array.from_array(step["time"]),
    "an unnamed scalar": lambda step: dask.array.from_array(step["time"], name=False),
    "read and wrapped": lambda step: (step["time"][()], dask.array.from_array(step["sst"])),
}


@pytest.mark.parametrize("use", USES)
@pytest.mark.parametrize("ending", ["block", "loop"])
def test_no_use_of_a_step_releases_it(client: Client, stream: str, use: str, ending: str) -> None:
    put_dataset(client, stream)
    steps = iter(client.reader(stream, "analysis"))
    step = next(steps)
    USES[use](step)
    with refused():
        next(steps) if ending == "loop" else step.__exit__(None)
    assert held_steps(client, stream) == [0]
    assert step["sst"][...].sum() == 24
    step.release()
    assert list(steps) == []
    assert held_steps(client, stream) == []


@pytest.mark.parametrize("task", TASKS)
@pytest.mark.parametrize("ending", ["block", "loop"])
def test_loop_frees_delayed_read(client: Client, stream: str, task: str, ending: str) -> None:
    put_dataset(client, stream)
    steps = iter(client.reader(stream, "analysis"))
    step = next(steps)
    assert step["time"][()] == 6
    delayed = TASKS[task](step)
    with refused():
        next(steps) if ending == "loop" else step.__exit__(None)
    delayed.compute(scheduler="synchronous")
    assert held_steps(client, stream) == [0]


@pytest.mark.parametrize(
    "collect",
    [
        list,
        lambda reader: [step["n"] for step in reader],
        lambda reader: [step["n"][()] for step in reader],
        lambda reader: list(itertools.islice(reader, 2)),
        lambda reader: dict(enumerate(reader)),
    ],
)
def test_collecting_steps_releases_none(
    client: Client, stream: str, collect: Callable[[Reader], object]
) -> None:
    reader = backlog(client, stream, 3)
    with refused():
        collect(reader)
    assert held_steps(client, stream) == [0, 1, 2]
    assert read_all(reader) == [0, 1, 2]


def test_an_exception_or_a_break_releases_nothing(client: Client, stream: str) -> None:
    def resumes_at() -> int:
        return client.reader(stream, "analysis").next().number

    def fail_in_loop(number: int) -> None:
        for step in client.reader(stream, "analysis"):
            step.read()
            if step.number == number:
                raise BugInUserCodeError
            step.release()

    with pytest.raises(BugInUserCodeError), backlog(client, stream, 5).next():
        raise BugInUserCodeError
    assert resumes_at() == 0
    with pytest.raises(BugInUserCodeError):
        fail_in_loop(1)
    assert resumes_at() == 1
    for step in client.reader(stream, "analysis"):
        step.read()
        break
    assert resumes_at() == 1


def test_a_block_that_raises_ends_the_pin_and_leaves_the_choice(
    client: Client, stream: str
) -> None:
    def is_pinned() -> bool:
        return [each.state for each in client.status().buffers if each.stream == stream] == [
            "reading"
        ]

    steps = iter(backlog(client, stream, 1))
    step = next(steps)
    assert is_pinned()
    with pytest.raises(BugInUserCodeError), step:
        raise BugInUserCodeError
    wait_until(lambda: not is_pinned())
    with refused():
        next(steps)
    assert step["n"][()] == 0
    step.release()
    assert held_steps(client, stream) == []


ENDS: dict[str, tuple[Callable[[Reader, Step], object], list[int]]] = {
    "release": (lambda _, step: step.release(), []),
    "by number": (lambda reader, step: reader.release(step.number), []),
    "opened again": (lambda reader, step: reader.open(step.number).release(), []),
    "keep": (lambda _, step: step.keep(), [0, 1]),
    "unpin": (lambda _, step: step.unpin(), [0, 1]),
}


@pytest.mark.parametrize("name", ENDS)
@pytest.mark.parametrize("ending", ["block", "loop"])
def test_what_lets_a_loop_or_block_end(client: Client, stream: str, name: str, ending: str) -> None:
    end, left = ENDS[name]
    reader = backlog(client, stream, 2)
    if ending == "loop":
        for step in reader:
            end(reader, step)
    else:
        for _ in range(2):
            with reader.next() as step:
                end(reader, step)
    assert held_steps(client, stream) == left


def test_releasing_another_step_does_not_count(client: Client, stream: str) -> None:
    reader = backlog(client, stream, 2)
    with refused(1), reader.open(1):
        reader.release(0)


def test_release_does_nothing_after_unpin(client: Client, stream: str) -> None:
    with backlog(client, stream, 1).next() as step:
        step.unpin()
        step.release()
    assert held_steps(client, stream) == [0]


def test_an_observers_block_needs_no_release(client: Client, stream: str) -> None:
    put_dataset(client, stream)
    with client.observer(stream).latest() as step:
        assert float(step.to_xarray(lazy=True)["sst"].sum()) == 24
    with client.observer(stream).latest() as step:
        step.keep()
    assert step["time"][()] == 6


def test_a_relay_puts_a_steps_variables(client: Client, stream: str) -> None:
    put_dataset(client, stream)
    with client.writer(f"{stream}-copy") as writer:
        for step in client.reader(stream, "analysis"):
            writer.put(step.number, dict(step), step.declaration)
            step.release()
    assert read_all(client.reader(f"{stream}-copy", "analysis"), "time") == [6]


@pytest.mark.parametrize("call", ["next", "same loop", "new loop"])
def test_interrupted_next_skips_step(
    client: Client, stream: str, monkeypatch: pytest.MonkeyPatch, call: str
) -> None:
    def interrupt(*_: object) -> None:
        raise KeyboardInterrupt

    reader = backlog(client, stream, 3)
    steps = iter(reader)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):  # noqa: PT012
        patch.setattr(Step, "__init__", interrupt)
        reader.next() if call == "next" else next(steps)
    assert read_all(steps if call == "same loop" else iter(reader)) == [0, 1, 2]


def test_dropping_a_step_runs_no_python_code(client: Client, stream: str) -> None:
    """Ctrl-C is ignored if it comes inside a finalizer or a weak reference's callback."""
    reader = backlog(client, stream, 1)
    step = reader.next()
    events = []
    sys.setprofile(lambda frame, event, _: events.append(event))
    del step
    sys.setprofile(None)
    assert "call" not in events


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


@pytest.mark.parametrize("by_number", [False, True])
def test_loop_forgets_release(tmp_path: Path, by_number: bool) -> None:
    """A release that timed out is repeated, so the step is neither given twice nor left behind."""
    with running_cluster(tmp_path) as file, sluice.connect(file) as client:
        reader = backlog(client, "sea", 2)
        pids = [node.pid for node in client.status().nodes]
        step = next(iter(reader))
        assert step["n"][()] == 0
        step.timeout = reader.timeout = 1
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        with pytest.raises(errors.RetryableError):
            reader.release(0) if by_number else step.release()
        del step
        reader.timeout = 60
        with running_cluster(tmp_path):
            assert read_all(reader) == [1]
            assert held_steps(client, "sea") == []
