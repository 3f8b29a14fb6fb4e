"""Puts that give their arrays back before they are saved."""

from typing import Any

import numpy as np
import pytest

import sluice
from sluice.errors import CancelledError, InvalidArgumentError, RetryableError
from support import Values, peak_growth


def smooth(shape: tuple[int, ...], dtype: str = "f4") -> Values:
    return (np.arange(np.prod(shape, dtype=int)) % 4099).astype(dtype).reshape(shape)


def held_up(client: sluice.Client, stream: str, *arrays: sluice.Array) -> Any:
    """Gives a writer and a declaration. Step 1 has no room until step 0 is released."""
    declaration = sluice.Declaration(arrays, consumers={"g": 1}, queue_limit=1)
    writer = client.writer(stream)
    writer.put(0, {}, declaration)
    return writer, declaration


def make_room(client: sluice.Client, stream: str) -> sluice.Reader:
    reader = client.reader(stream, "g")
    reader.next().release()
    return reader


@pytest.mark.parametrize("shape", [(1,), (3, 5), (70, 90), (9, 301, 407), (5000, 1000)])
def test_the_arrays_are_free_while_the_put_waits_for_room(
    client: sluice.Client, stream: str, shape: tuple[int, ...]
) -> None:
    writer, declaration = held_up(
        client,
        stream,
        sluice.Array("odd", "u1", 3),
        sluice.Array("t", "f4", shape),
        sluice.Array("narrowed", "f4", shape, convertible=True),
        sluice.Array("time", "f8", 2, shared=True),
    )

    def fields() -> dict[str, Values]:
        small = {"odd": np.ones(3, "u1"), "time": np.array([4.0, 5.0])}
        return {**small, "t": np.asfortranarray(smooth(shape)), "narrowed": smooth(shape, "f8")}

    given = fields()
    put = writer.start_put(1, given, declaration, buffer=given["t"].nbytes + 30_000)
    put.wait_copied()
    for values in given.values():
        values.fill(77)
    assert not put.done()
    reader = make_room(client, stream)
    put.wait()
    writer.put(1, fields(), declaration)  # A repeat, which must have the same digest.
    step = reader.next()
    for name, values in fields().items():
        assert np.array_equal(step[name].read(), values)


@pytest.mark.parametrize("count", [3, 100_000])
def test_the_arrays_own_size_is_enough_with_an_index_list(
    client: sluice.Client, stream: str, count: int
) -> None:
    random = np.random.default_rng(3)
    cells = sluice.IndexList(random.permutation(3 * count)[:count])
    noise = random.integers(0, 1 << 32, count, "u4")
    writer, declaration = held_up(client, stream, sluice.Array("t", "u4", 3 * count))
    given = noise.copy()
    put = writer.start_put(1, {"t": given}, declaration, start=(cells,), buffer=given.nbytes)
    put.wait_copied()
    given.fill(0)
    reader = make_room(client, stream)
    put.wait()
    assert np.array_equal(reader.next()["t"][cells], noise)


def test_a_put_is_copied_while_an_earlier_one_waits(client: sluice.Client, stream: str) -> None:
    writer, declaration = held_up(client, stream, sluice.Array("t", "f4", 100_000))
    values = smooth((100_000,))
    for number in 1, 2, 3:
        writer.start_put(number, {"t": values}, declaration, buffer=0.5 * 400_001).wait_copied()
        values += 1
    reader = make_room(client, stream)
    for added in range(3):
        step = reader.next()
        assert np.array_equal(step["t"].read(), smooth((100_000,)) + added)
        step.release()
    writer.close()


def test_a_put_that_ran_out_of_time_is_retried_from_its_buffer(
    client: sluice.Client, stream: str
) -> None:
    arrays = sluice.Array("t", "f4", (2, 100_000)), sluice.Array("time", "f8", 1, shared=True)
    writer, declaration = held_up(client, stream, *arrays)
    values, time = smooth((2, 100_000)), np.array([3.0])
    pieces = {"t": values[:1], "time": time}
    first = writer.start_put(1, pieces, declaration, seal=False, timeout=0.1, buffer=1e6)
    with pytest.raises(RetryableError):
        first.wait()
    first.wait_copied()  # So few bytes are copied before the timeout is first looked at.
    last = writer.start_put(1, {"t": values[1:]}, declaration, start=(1, 0), buffer=1e6)
    last.wait_copied()
    values.fill(-1)
    time.fill(-1)
    for wait in last.wait, last.retry, last.retry:
        with pytest.raises(CancelledError, match="did not seal"):
            wait()

    reader = make_room(client, stream)
    for put in first, last, first:
        put.retry()
        put.wait()
    step = reader.next()
    assert np.array_equal(step["t"].read(), smooth((2, 100_000)))
    assert step["time"].read() == 3


@pytest.mark.parametrize("buffer", [None, 1, 100_000])
def test_with_too_small_a_buffer_the_arrays_are_free_when_the_put_ends(
    client: sluice.Client, stream: str, buffer: int | None
) -> None:
    values = np.concatenate([smooth((200_000,)), np.random.default_rng(1).random(200_000, "f4")])
    writer, declaration = held_up(client, stream, sluice.Array("t", "f4", values.shape))
    put = writer.start_put(1, {"t": values}, declaration, timeout=0.1, buffer=buffer)
    with pytest.raises(RetryableError):
        put.wait_copied()
    with pytest.raises(InvalidArgumentError, match="no whole copy"):
        put.retry()

    reader = make_room(client, stream)
    put = writer.start_put(1, {"t": values}, declaration, buffer=buffer)
    put.wait_copied()
    assert put.done()
    assert np.array_equal(reader.next()["t"].read(), values)


def test_a_value_that_cannot_be_stored_is_refused_before_the_arrays_are_free(
    client: sluice.Client, stream: str
) -> None:
    writer, declaration = held_up(client, stream, sluice.Array("t", "f4", 9, convertible=True))
    with pytest.raises(InvalidArgumentError, match="too large for float32"):
        writer.start_put(1, {"t": np.full(9, 1e300)}, declaration, buffer=99).wait_copied()


@pytest.mark.parametrize("buffer", [-1, "1GiB", bytearray(9), float("nan"), True])
def test_a_buffer_is_a_size(client: sluice.Client, stream: str, buffer: Any) -> None:
    with pytest.raises((TypeError, InvalidArgumentError), match="a buffer's size in bytes"):
        client.writer(stream).start_put(0, {}, buffer=buffer)


def test_the_copy_keeps_to_its_bound(one_thread_client: sluice.Client, stream: str) -> None:
    client = one_thread_client
    noise = np.random.default_rng(2).integers(0, 256, 48 << 20, "u1")
    declaration = sluice.Declaration([sluice.Array("t", "u1", noise.shape)], consumers={"g": 1})
    writer = client.writer(stream)

    def put() -> None:
        writer.start_put(0, {"t": noise}, declaration, buffer=8 << 20).wait()

    assert peak_growth(put) < 32 << 20
    client.reader(stream, "g").next().release()
