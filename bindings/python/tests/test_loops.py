"""A loop stops only at the end of the stream, and a repeated one passes over no step."""

import itertools
import os
import signal
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import FrameType
from typing import Any

import pytest

import sluice
from sluice import Client, Observer, Reader, errors
from support import PATIENCE, backlog, held_steps, put_steps, read_all, skip_all


@pytest.mark.parametrize("kind", ["reader", "observer"])
def test_reader_iterator_ends_after_timeout(client: Client, stream: str, kind: str) -> None:
    source: Reader | Observer
    source = client.reader(stream, "analysis") if kind == "reader" else client.observer(stream)
    steps = enumerate(source)
    with client.writer(stream) as writer:
        for number in range(3):
            source.timeout = 0.2
            with pytest.raises(errors.RetryableError):
                next(steps)
            source.timeout = PATIENCE
            put_steps(writer, range(number, number + 1))
            count, step = next(steps)
            assert (count, step["n"][()]) == (number, number)
            step.release()
    assert list(steps) == []


def test_continue_after_a_get_that_timed_out(client: Client, stream: str) -> None:
    def analyse(nodes_to_pause: list[int]) -> None:
        for step in reader:
            assert step["n"][()] == step.number
            step.timeout = 0.5 if nodes_to_pause else PATIENCE
            try:
                for pid in nodes_to_pause:
                    os.kill(pid, signal.SIGSTOP)
                seen.append(step["n"][()])
            except errors.RetryableError:
                continue
            finally:
                for pid in nodes_to_pause:
                    os.kill(pid, signal.SIGCONT)
            step.release()

    reader = backlog(client, stream, 2)
    seen: list[int] = []
    with pytest.raises(errors.InvalidArgumentError, match=r"step 0 .* is not released"):
        analyse([node.pid for node in client.status().nodes])
    assert held_steps(client, stream) == [0, 1]
    analyse([])
    assert seen == [0, 1]


def test_a_new_zip_keeps_two_streams_in_step(client: Client, stream: str) -> None:
    def pair_up() -> None:
        for first, second in zip(ocean, ice, strict=True):
            pairs.append((first.number, second.number))
            first.release()
            second.release()
            ice.timeout = 0.2 if first.number == 0 else PATIENCE

    ocean, ice = backlog(client, stream, 3), client.reader(f"{stream}-ice", "analysis")
    pairs: list[tuple[int, int]] = []
    with client.writer(f"{stream}-ice") as writer:
        put_steps(writer, range(1))
        with pytest.raises(errors.RetryableError):
            pair_up()
        put_steps(writer, range(1, 3))
    ice.timeout = PATIENCE
    pair_up()
    assert pairs == [(0, 0), (1, 1), (2, 2)]


def test_a_new_loop_begins_with_what_is_neither_released_nor_kept(
    client: Client, stream: str
) -> None:
    reader = backlog(client, stream, 6)
    steps = iter(reader)
    next(steps).unpin()
    next(steps).release()
    kept, given_back = next(steps).keep(), next(steps).keep()
    given_back.unpin()
    assert next(steps).number == 4
    assert read_all(reader) == [0, 3, 4, 5]
    assert kept["n"][()] == 2
    assert held_steps(client, stream) == [2]
    assert list(steps) == []


def test_a_step_comes_again_for_as_long_as_it_is_left(client: Client, stream: str) -> None:
    reader = backlog(client, stream, 2)
    assert [next(iter(reader)).number for _ in range(3)] == [0, 0, 0]
    assert skip_all(reader) == [0, 1]


def test_a_new_loop_is_told_of_a_rewind_once(client: Client, stream: str) -> None:
    reader = backlog(client, stream, 2)
    stale = next(iter(reader))
    client.rewind(stream, 0)
    with client.writer(stream) as writer:
        put_steps(writer, range(2))
    with pytest.raises(errors.RewoundError):
        next(iter(reader))
    steps = iter(reader)
    fresh = next(steps)
    assert (fresh.number, fresh.attempt) == (0, 1)
    stale.release()
    with pytest.raises(errors.InvalidArgumentError, match="is not released"):
        next(steps)
    assert read_all(reader) == [0, 1]


def test_threads_that_loop_over_one_reader_share_its_steps(client: Client, stream: str) -> None:
    reader = backlog(client, stream, 4)
    steps = iter(reader)
    busy = next(steps)
    with ThreadPoolExecutor(1) as pool:
        assert pool.submit(skip_all, reader).result() == [1, 2, 3]
    busy.release()
    assert list(steps) == []


def test_a_loop_takes_up_what_another_threads_loop_has_left(client: Client, stream: str) -> None:
    reader = backlog(client, stream, 2)
    with ThreadPoolExecutor(1) as pool:
        assert pool.submit(lambda: next(iter(reader)).number).result() == 0
        failed = pool.submit(lambda: list(reader))
        assert "step 0" in str(failed.exception())
        assert skip_all(reader) == [0, 1]


class InterruptError(BaseException):
    pass


def is_interrupted(line: int, body: Callable[[], object]) -> bool:
    """Raises in `body` as it comes to that many lines of the package, as a signal handler might."""
    lines, package = itertools.count(), str(Path(sluice.__file__).parent)

    def trace(frame: FrameType, event: str, _: object) -> Any:
        if event == "line" and next(lines) == line:
            raise InterruptError
        return trace if frame.f_code.co_filename.startswith(package) else None

    sys.settrace(trace)
    try:
        body()
    except InterruptError:
        return True
    finally:
        sys.settrace(None)
    return False


def test_no_interrupt_makes_a_new_loop_pass_over_a_step(client: Client, stream: str) -> None:
    def analyse() -> None:
        for step in reader:
            seen.add(step.number)
            step.release()

    for line in itertools.count():
        reader, seen = backlog(client, f"{stream}-{line}", 2), set[int]()
        next(iter(reader))
        interrupted = is_interrupted(line, analyse)
        analyse()
        assert (seen, held_steps(client, f"{stream}-{line}")) == ({0, 1}, []), line
        if not interrupted:
            break
    assert line > 100
