"""Steps go to threads, processes and dask, and are freed only when the program says so."""

import multiprocessing
import pickle
import threading
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from unittest import mock

import dask
import pytest

import sluice
from sluice import Client, Step, errors
from support import PATIENCE, backlog, held_steps, read_all


def value_of(step: Step) -> int:
    return int(step["n"][()])


def analyse(go: threading.Event, step: Step) -> int:
    assert go.wait(PATIENCE)
    value = value_of(step)
    step.release()
    return value


def test_loop_frees_step_given_to_pool(client: Client, stream: str) -> None:
    reader, go, tasks = backlog(client, stream, 5), threading.Event(), []
    with ThreadPoolExecutor(2) as pool:
        with pytest.raises(errors.InvalidArgumentError, match=r"step\.keep"):  # noqa: PT012
            for step in reader:
                value_of(step)
                tasks.append(pool.submit(analyse, go, step))
        assert held_steps(client, stream) == [0, 1, 2, 3, 4]
        go.set()
    assert [task.result() for task in tasks] == [0]
    assert read_all(reader) == [1, 2, 3, 4]


def test_a_pool_releases_the_steps_that_the_loop_keeps(client: Client, stream: str) -> None:
    go = threading.Event()
    with ThreadPoolExecutor(2) as pool:
        tasks = [pool.submit(analyse, go, step.keep()) for step in backlog(client, stream, 5)]
        assert held_steps(client, stream) == [0, 1, 2, 3, 4]
        go.set()
    assert [task.result() for task in tasks] == [0, 1, 2, 3, 4]
    assert held_steps(client, stream) == []


def test_pool_frees_step_of_called_method(client: Client, stream: str) -> None:
    go, step = threading.Event(), backlog(client, stream, 1).next()
    with ThreadPoolExecutor(1) as pool:
        with pytest.raises(errors.InvalidArgumentError, match="block"), step:  # noqa: PT012
            read = step["n"].read
            assert pool.submit(read).result() == 0
            pool.submit(go.wait, PATIENCE)
            later = pool.map(read, [..., ...])
        go.set()
        assert list(later) == [0, 0]
    assert held_steps(client, stream) == [0]


def test_a_block_that_raises_leaves_a_kept_step_to_its_thread(client: Client, stream: str) -> None:
    go, step = threading.Event(), backlog(client, stream, 1).next()
    with ThreadPoolExecutor(1) as pool:
        task = pool.submit(analyse, go, step.keep())
        with pytest.raises(ZeroDivisionError), step:
            raise ZeroDivisionError
        go.set()
    assert task.result() == 0
    assert held_steps(client, stream) == []


def test_other_processes_read_a_step_and_its_opener_releases_it(
    client: Client, stream: str
) -> None:
    def finish(step: Step, task: Future[int]) -> None:
        results[step.number] = task.result()
        step.release()

    results: dict[int, int] = {}
    with ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as pool:
        for step in backlog(client, stream, 4):
            pool.submit(value_of, step.keep()).add_done_callback(partial(finish, step))
    assert results == {0: 0, 1: 1, 2: 2, 3: 3}
    assert held_steps(client, stream) == []


def test_dask_computes_on_kept_steps(client: Client, stream: str) -> None:
    steps = [step.keep() for step in backlog(client, stream, 3)]
    tasks = [dask.delayed(value_of, pure=True)(step) for step in steps]
    assert dask.delayed(tasks).compute(scheduler="threads") == [0, 1, 2]
    assert held_steps(client, stream) == [0, 1, 2]


def test_a_pickled_step_reads_and_refuses_to_release(client: Client, stream: str) -> None:
    step = backlog(client, stream, 1).next()
    assert pickle.loads(pickle.dumps(step["n"].read))() == 0
    with pickle.loads(pickle.dumps(step)) as copy:
        assert (copy.number, copy.declaration, copy.read()) == (0, step.declaration, {"n": 0})
    with pytest.raises(errors.InvalidArgumentError, match="process that opened the step"):
        copy.release()
    assert held_steps(client, stream) == [0]


@pytest.mark.parametrize(
    ("kind", "method", "arguments"),
    [
        (sluice.Step, "read", ()),
        (sluice.Step, "read_into", ({},)),
        (sluice.Step, "to_xarray", ()),
        (sluice.Variable, "read", ()),
        (sluice.Variable, "holes", ()),
    ],
)
def test_a_mock_has_callable_reading_methods(
    kind: type, method: str, arguments: tuple[object, ...]
) -> None:
    mocked = getattr(mock.create_autospec(kind, instance=True), method)
    mocked(*arguments)
    mocked.assert_called_once_with(*arguments)
