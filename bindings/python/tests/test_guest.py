"""The client is a guest in the interpreter: threads, signals, fork() and exit go on working."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import sluice
from sluice import Client, errors
from sluice._model import compiled
from support import (
    MIB,
    declaration_of,
    hand_over,
    put_steps,
    read_all,
    run_forked,
    run_program,
    running_cluster,
    skip_all,
)


@contextlib.contextmanager
def interrupted() -> Iterator[None]:
    """Sends Ctrl-C to a block that would wait for ever, and expects it to end within a second."""
    sent: list[float] = []

    def press() -> None:
        sent.append(time.monotonic())
        os.kill(os.getpid(), signal.SIGINT)

    # A test runner that was started in the background ignores SIGINT.
    previous = signal.signal(signal.SIGINT, signal.default_int_handler)
    timer = threading.Timer(0.3, press)
    timer.start()
    try:
        with pytest.raises(KeyboardInterrupt):
            yield
    finally:
        timer.cancel()
        signal.signal(signal.SIGINT, previous)
    assert time.monotonic() - sent[0] < 1


def test_other_threads_run_while_one_waits(client: Client, stream: str) -> None:
    with ThreadPoolExecutor() as pool, client.writer(stream) as writer:
        waiting = pool.submit(lambda: read_all(client.reader(stream, "analysis")))
        time.sleep(0.2)
        put_steps(writer, range(3))
        writer.close()
        assert waiting.result() == [0, 1, 2]


def test_threads_share_one_client(client: Client, stream: str) -> None:
    def round_trip(seed: int) -> None:
        values = np.random.default_rng(seed).random(50_000)
        with hand_over(client, f"{stream}-{seed}", {"t": values}) as step:
            assert_array_equal(step["t"][:], values)
            step.release()

    with ThreadPoolExecutor(8) as pool:
        assert len(list(pool.map(round_trip, range(32)))) == 32


def test_threads_that_share_a_reader_each_see_their_own_steps_arrays(
    client: Client, stream: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def compiled_after_a_thread_switch(declaration: sluice.Declaration) -> object:
        monkeypatch.undo()
        reader.open(1)
        return compiled(declaration)

    with client.writer(stream) as writer:
        for step, arrays in enumerate([{"t": np.arange(5)}, {"t": np.arange(2)}]):
            writer.put(step, arrays, declaration_of(arrays))
    reader = client.reader(stream, "analysis")
    reader.open(0)
    monkeypatch.setattr("sluice._opener.compiled", compiled_after_a_thread_switch)
    assert_array_equal(reader.open(0)["t"][:], np.arange(5))


def test_ctrl_c_ends_a_connect(tmp_path: Path) -> None:
    with interrupted():
        sluice.connect(tmp_path / "cluster.json", timeout=None)


def test_ctrl_c_ends_a_wait_for_a_step(client: Client, stream: str) -> None:
    reader = client.reader(stream, "analysis", timeout=None)
    with interrupted():
        reader.next()
    with client.writer(stream) as writer:
        put_steps(writer, range(2))
    assert skip_all(reader) == [0, 1]


def test_ctrl_c_just_before_a_step_arrives_does_not_skip_it(client: Client, stream: str) -> None:
    def press_and_put(step: int) -> None:
        time.sleep(0.02)  # The reader is waiting by now, and has yet to look for signals.
        os.kill(os.getpid(), signal.SIGINT)
        put_steps(writer, range(step, step + 1))

    reader = client.reader(stream, "analysis")
    previous = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with ThreadPoolExecutor() as pool, client.writer(stream) as writer:
            for step in range(3):
                with pytest.raises(KeyboardInterrupt):  # noqa: PT012 (it may come at any moment)
                    pool.submit(press_and_put, step)
                    reader.next()
                with reader.next() as opened:
                    assert opened.number == step
                    opened.release()
    finally:
        signal.signal(signal.SIGINT, previous)


def test_ctrl_c_ends_a_get(client: Client, stream: str) -> None:
    values = np.arange(MIB)
    nodes = [node.pid for node in client.status().nodes]
    with hand_over(client, stream, {"t": values}) as step:
        try:
            for pid in nodes:
                os.kill(pid, signal.SIGSTOP)
            with interrupted():
                step.read()
        finally:
            for pid in nodes:
                os.kill(pid, signal.SIGCONT)
        assert_array_equal(step["t"][:], values)
        step.release()


def test_ctrl_c_ends_a_delayed_put(client: Client, stream: str) -> None:
    reader = client.reader(stream, "analysis")
    with client.writer(stream) as writer:
        put_steps(writer, range(1), queue_limit=1)
        with interrupted():
            put_steps(writer, range(1, 2), queue_limit=1)
        reader.release(0)
        put_steps(writer, range(1, 2), queue_limit=1)
    assert read_all(reader) == [1]


def test_ctrl_c_ends_a_close_that_waits_for_a_put(client: Client, stream: str) -> None:
    writer = client.writer(stream)
    writer.start_put(0, {"n": 0}, timeout=None)
    with interrupted(), writer:
        pass


def test_a_handler_that_returns_does_not_disturb_a_call(client: Client, stream: str) -> None:
    ticks: list[int] = []
    values = np.arange(4 * MIB)
    previous = signal.signal(signal.SIGALRM, lambda number, _: ticks.append(number))
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    try:
        with pytest.raises(errors.NotYetError):
            client.reader(stream, "analysis", timeout=0.5).next()
        with hand_over(client, stream, {"t": values}) as step:
            assert_array_equal(step["t"][:], values)
            step.release()
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous)
    assert len(ticks) > 1


def test_a_delayed_put_waits_idly_and_then_goes_through(client: Client, stream: str) -> None:
    with ThreadPoolExecutor() as pool, client.writer(stream) as writer:
        put_steps(writer, range(1), queue_limit=1)
        delayed = pool.submit(put_steps, writer, range(1, 2), queue_limit=1)
        cpu_seconds = time.process_time()
        time.sleep(1)
        assert time.process_time() - cpu_seconds < 0.2
        assert not delayed.done()
        client.reader(stream, "analysis").release(0)
        delayed.result()


def test_a_node_restart_needs_no_retry_loop(tmp_path: Path, stream: str) -> None:
    with running_cluster(tmp_path) as cluster, ThreadPoolExecutor() as pool:
        client = sluice.connect(cluster)
        with client.writer(stream) as writer:
            put_steps(writer, range(5))
            os.kill(next(node.pid for node in client.status().nodes if node.leader), signal.SIGKILL)
            putting = pool.submit(put_steps, writer, range(5, 10))
            time.sleep(0.5)
            subprocess.run(["sluice", "up", "--dir", tmp_path], check=True)
            putting.result()
        assert read_all(client.reader(stream, "analysis")) == list(range(10))


def test_a_forked_child_is_refused_and_spares_its_parent(client: Client, stream: str) -> None:
    def child() -> None:
        with pytest.raises(errors.InvalidArgumentError, match="fork"), writer:
            put_steps(writer, range(1))
        client.close()

    with client.writer(stream) as writer:
        assert run_forked(child) == 0
        put_steps(writer, range(1))
    assert skip_all(client.reader(stream, "analysis")) == [0]


def test_the_interpreter_exits_with_calls_in_progress(cluster: Path) -> None:
    program = """
import contextlib, threading, time, sluice
client = sluice.connect()
def poll():
    while True:
        with contextlib.suppress(sluice.errors.RetryableError):
            client.reader("exiting", "analysis", timeout=0.001).next()
threading.Thread(target=poll, daemon=True).start()
threading.Thread(target=client.reader("exiting", "analysis").next, daemon=True).start()
pending = client.writer("exiting").start_put(0, {"n": 0}, timeout=None)
time.sleep(0.2)
print(pending.done())
"""
    assert run_program(Path(sys.executable), program, cluster) == "False\n"


def test_raising_an_error_runs_no_code_in_which_a_signal_could_replace_it(
    client: Client, stream: str
) -> None:
    with client.writer(stream) as writer:
        put_steps(writer, range(1))
    reader = client.reader(stream, "analysis")
    reader.next().release()
    client.rewind(stream, 0)
    native = reader._handle.get()
    entered: list[str] = []
    with pytest.raises(errors.RewoundError) as raised:  # noqa: PT012
        sys.setprofile(lambda frame, event, _: entered.extend([str(frame)] * (event == "call")))
        try:
            native.next(60)
        finally:
            sys.setprofile(None)
    assert (entered, raised.value.step) == ([], 0)
