"""Streams start, end, fail and restart."""

import gc
import weakref
from pathlib import Path
from typing import NoReturn

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import sluice
from sluice import Client, Piece, Reader, errors
from support import (
    declaration_of,
    die,
    held_steps,
    put_steps,
    read_all,
    run_until_killed,
    skip_all,
    wait_until,
)

FILL_TIMEOUT = 1.0


class BugInUserCodeError(Exception):
    pass


def read_steps(reader: Reader, count: int) -> list[int]:
    numbers = []
    for _ in range(count):
        with reader.next() as step:
            numbers.append(step["n"][()])
            step.release()
    return numbers


def test_a_closed_stream_ends_after_its_backlog(client: Client, stream: str) -> None:
    with client.writer(stream) as writer:
        put_steps(writer, range(5))
    reader = client.reader(stream, "analysis")
    assert read_all(reader) == [0, 1, 2, 3, 4]
    with pytest.raises(errors.EndOfStreamError):
        reader.next()
    wait_until(lambda: not held_steps(client, stream))


@pytest.mark.parametrize("killed", [True, False], ids=["killed", "raises"])
def test_a_failed_model_is_lost_not_ended(
    cluster: Path, client: Client, stream: str, killed: bool
) -> None:
    def model() -> NoReturn:
        with sluice.connect(cluster).writer(stream) as writer:
            put_steps(writer, range(5), fill_timeout=FILL_TIMEOUT)
            if killed:
                die()
            raise BugInUserCodeError

    if killed:
        run_until_killed(model)
    else:
        with pytest.raises(BugInUserCodeError) as kept_alive:  # noqa: F841
            model()
    reader = client.reader(stream, "analysis")
    assert read_steps(reader, 5) == [0, 1, 2, 3, 4]
    with pytest.raises(errors.ProducerLostError, match=stream):
        next(iter(reader))


def test_a_computing_model_is_waited_for(client: Client, stream: str) -> None:
    reader = client.reader(stream, "analysis", timeout=10 * FILL_TIMEOUT)
    with client.writer(stream) as writer:
        put_steps(writer, range(5), fill_timeout=FILL_TIMEOUT)
        assert read_steps(reader, 5) == [0, 1, 2, 3, 4]
        with pytest.raises(errors.NotYetError):
            reader.next()
        put_steps(writer, range(5, 6))
    assert skip_all(reader) == [5]


def test_a_detached_writer_is_carried_on_by_another(client: Client, stream: str) -> None:
    with client.writer(stream) as writer:
        put_steps(writer, range(2))
        writer.detach()
    with client.writer(stream) as writer:
        put_steps(writer, range(2, 4))
        writer.detach()
    client.close_stream(stream)
    assert skip_all(client.reader(stream, "analysis")) == [0, 1, 2, 3]


def test_a_killed_consumer_resumes_and_counts_once(
    cluster: Path, client: Client, stream: str, tmp_path: Path
) -> None:
    def consumer() -> NoReturn:
        """Saves one result, and dies after reading the next."""
        for attempt, step in enumerate(sluice.connect(cluster).reader(stream, "analysis", 0)):
            value = step["n"][()]
            if attempt == 1:
                die()
            with (tmp_path / "results").open("a") as results:
                print(value, file=results)
            step.release()
        raise AssertionError("the stream ended early")

    with client.writer(stream) as writer:
        put_steps(writer, range(51), consumers={"analysis": 2})
    for _ in range(50):
        run_until_killed(consumer)
    assert (tmp_path / "results").read_text().split() == [str(step) for step in range(50)]
    assert skip_all(client.reader(stream, "analysis", 0)) == [50]
    assert read_all(client.reader(stream, "analysis", 1)) == list(range(51))
    wait_until(lambda: not held_steps(client, stream))


def test_a_rewind_starts_a_new_attempt(client: Client, stream: str) -> None:
    def put(writers: list[sluice.Writer], ranks: int, step: int, value: int) -> None:
        declaration = declaration_of({"t": np.zeros(6, int)}, participants=ranks)
        for rank, writer in enumerate(writers):
            part = Piece("t", np.full(6 // ranks, value), [rank * 6 // ranks])
            writer.put(step, [part], declaration)

    old = [client.writer(stream, rank) for rank in range(2)]
    for number in range(15):
        put(old, 2, number, value=number)
    put(old[:1], 2, 15, value=15)
    reader = client.reader(stream, "analysis")
    for number in range(12):
        with reader.next() as step:
            assert_array_equal(step["t"][:], number)
            step.release()

    with pytest.raises(errors.ConflictError):
        put(old, 2, 13, value=-13)
    client.rewind(stream, 10)
    new = [client.writer(stream, rank) for rank in range(3)]
    for number in range(10, 17):
        put(new, 3, number, value=-number)
    with pytest.raises(errors.RewoundError):
        put(old, 2, 17, value=17)
    for writer in new:
        writer.close()

    with pytest.raises(errors.RewoundError):
        reader.release(12)
    with pytest.raises(errors.RewoundError) as told:
        reader.next()
    assert told.value.step == 10
    assert [list(values) for values in read_all(reader, "t")] == [[-n] * 6 for n in range(10, 17)]


def test_a_consumer_that_ends_on_a_rewind_is_told_until_it_confirms(
    cluster: Path, client: Client, stream: str
) -> None:
    put_steps(client.writer(stream), range(1))
    client.reader(stream, "analysis").next().release()
    client.rewind(stream, 0)
    put_steps(client.writer(stream), range(1))
    for confirms in False, True:
        with sluice.connect(cluster) as restarted, restarted.reader(stream, "analysis") as reader:
            with pytest.raises(errors.RewoundError):
                reader.next()
            if confirms:
                reader.confirm()
    assert client.reader(stream, "analysis").next().attempt == 1


def test_a_model_may_restart_on_fewer_ranks(client: Client, stream: str) -> None:
    reader = client.reader(stream, "analysis")
    wide = declaration_of({"n": np.zeros(2, int)}, participants=2, fill_timeout=FILL_TIMEOUT)
    for rank in range(2):
        client.writer(stream, rank).put(0, [Piece("n", np.zeros(1, int), [rank])], wide)
    reader.release(0)
    wait_until(lambda: any(s.name == stream and s.lost_count == 2 for s in client.status().streams))
    with client.writer(stream) as writer:
        put_steps(writer, range(1, 2))
        assert read_steps(reader, 1) == [1]
        reader.timeout = 0.5
        with pytest.raises(errors.NotYetError):
            reader.next()
    assert skip_all(client.reader(stream, "analysis")) == []


def test_an_incomplete_step_is_named_and_can_be_given_up(client: Client, stream: str) -> None:
    reader = client.reader(stream, "analysis")
    with client.writer(stream) as writer:
        put_steps(writer, range(3, 4), participants=2, fill_timeout=FILL_TIMEOUT)
        put_steps(writer, range(4, 5))
        with pytest.raises(errors.IncompleteError, match=stream) as incomplete:
            reader.next()
        assert incomplete.value.step == 3
        (buffer,) = (b for b in client.status().buffers if (b.stream, b.step) == (stream, 3))
        assert (buffer.state, [late.rank for late in buffer.missing]) == ("incomplete", [1])
        reader.release(3)
        assert read_steps(reader, 1) == [4]


def test_abort_and_retire_free_a_backlog(client: Client, stream: str) -> None:
    with client.writer(stream) as writer:
        put_steps(writer, range(3), consumers={"analysis": 1, "gone": 2})
    client.abort(stream, 1)
    assert skip_all(client.reader(stream, "analysis")) == [0, 2]
    client.retire(stream, "gone", 0)
    buffers = [buffer for buffer in client.status().buffers if buffer.stream == stream]
    assert [buffer.lagging for buffer in buffers] == [
        [sluice.status.LaggingGroup("gone", 1, [1])]
    ] * 2
    client.retire(stream, "gone")
    wait_until(lambda: not held_steps(client, stream))
    with pytest.raises(errors.AlreadyFreedError):
        client.reader(stream, "analysis").open(0)


def test_a_work_array_can_be_refilled_when_put_returns(client: Client, stream: str) -> None:
    work = np.empty(100_000)
    client.declare(stream, 0, declaration_of({"t": work, "s": work}))
    with client.writer(stream) as writer:
        work[:] = 1
        writer.put(0, {"t": work}, seal=False)
        work[:] = 2
        writer.start_put(0, {"s": work}).wait()
        work[:] = 3
    with client.reader(stream, "analysis").open(0) as step:
        assert_array_equal(step["t"][:], 1)
        assert_array_equal(step["s"][:], 2)
        step.release()


def test_a_pending_put_keeps_its_arrays_alive(client: Client, stream: str) -> None:
    with client.writer(stream) as writer:
        values = np.arange(1e6)
        declaration, alive = declaration_of({"t": values}), weakref.ref(values)
        assert not writer.start_put(0, {"t": values}).done()  # It waits for the declaration.
        del values
        gc.collect()
        assert alive() is not None
        client.declare(stream, 0, declaration)
    assert alive() is None
    with client.reader(stream, "analysis").next() as step:
        assert_array_equal(step["t"][:], np.arange(1e6))
        step.release()


def test_a_failed_put_that_nobody_waited_for_is_raised(client: Client, stream: str) -> None:
    writer = client.writer(stream)
    put_steps(writer, range(1))
    with pytest.raises(errors.ConflictError):
        writer.start_put(0, {"n": 7}).wait()
    put_steps(writer, range(1, 2))  # That error has been seen, so it is not raised again.
    writer.start_put(1, {"n": 7})
    with pytest.raises(errors.CancelledError) as raised:
        writer.close()
    assert isinstance(raised.value.__cause__, errors.ConflictError)
    writer.close()
    assert read_all(client.reader(stream, "analysis")) == [0, 1]


def test_an_earlier_puts_timeout_is_not_raised_as_retryable(client: Client, stream: str) -> None:
    """Repeating the call that raised it would succeed, and leave the earlier step out."""
    with client.writer(stream) as writer:
        wait_until(writer.start_put(7, {"n": 7}, timeout=0).done)  # Nobody declares it.
        with pytest.raises(errors.CancelledError, match=r"earlier.*step 7") as raised:
            put_steps(writer, range(8, 9))
        assert isinstance(raised.value.__cause__, errors.RetryableError)


def test_earlier_abort_skips_put(client: Client, stream: str) -> None:
    """The manual's answer to AbortedError, to go on to the next step, would leave a put out."""
    client.declare(stream, 0, declaration_of({"n": np.array(0)}))
    client.abort(stream, 0)
    with client.writer(stream) as writer:
        wait_until(writer.start_put(0, {"n": 0}).done)
        with pytest.raises(errors.CancelledError, match="earlier") as raised:
            put_steps(writer, range(1, 2))
        assert isinstance(raised.value.__cause__, errors.AbortedError)
        put_steps(writer, range(1, 2))
    assert read_all(client.reader(stream, "analysis")) == [1]


def test_status_describes_the_nodes(client: Client) -> None:
    wait_until(lambda: client.status().is_protected)
    status = client.status()
    assert status.has_quorum
    assert [(node.state, node.up) for node in status.nodes] == [("up", True)] * 3
    assert sum(node.leader for node in status.nodes) == 1
    assert all(Path(f"/proc/{node.pid}/comm").read_text() == "sluice\n" for node in status.nodes)
    assert all(node.usage.memory_capacity > node.usage.flash_capacity == 0 for node in status.nodes)
