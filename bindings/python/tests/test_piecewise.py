"""Steps of many small calls: started puts that leave together, and drafts."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import sluice
from sluice import errors
from support import MIB, Values, declaration_of, declare, peak_growth, run_forked, wait_until


def fields(count: int = 40, cells: int = 50) -> dict[str, Values]:
    return {f"v{number}": np.arange(cells, dtype="f4") + number for number in range(count)}


def check(client: sluice.Client, stream: str, arrays: dict[str, Values], number: int = 0) -> None:
    step = client.reader(stream, "analysis").open(number)
    for name, values in arrays.items():
        assert np.array_equal(step[name][...], values), name


def start_all(
    writer: sluice.Writer, step: int, arrays: dict[str, Values], layout: sluice.Declaration
) -> list[sluice.PendingPut]:
    puts = [writer.start_put(step, {name: arrays[name]}, layout, seal=False) for name in arrays]
    return [*puts, writer.start_put(step, {}, layout)]


def add_all(draft: sluice.Draft, arrays: dict[str, Values], **options: Any) -> None:
    for name, values in arrays.items():
        scratch = values.copy()
        draft.add({name: scratch}, **options)
        scratch.fill(77)


def held_up(client: sluice.Client, stream: str, arrays: dict[str, Values]) -> Any:
    """Gives a writer and a declaration. Step 1 has no room until `make_room`."""
    layout = declaration_of(arrays, queue_limit=1)
    writer = client.writer(stream)
    writer.put(0, {}, layout)
    return writer, layout


def make_room(client: sluice.Client, stream: str) -> None:
    client.reader(stream, "analysis").open(0).release()


def code_of(put: sluice.PendingPut) -> type[Exception] | None:
    try:
        put.wait()
    except sluice.SluiceError as error:
        return type(error)
    return None


def test_a_started_put_leaves_though_nobody_waits(
    client: sluice.Client, cluster: Path, stream: str
) -> None:
    arrays = fields(1)
    writer = client.writer(stream)
    writer.start_put(0, arrays, declaration_of(arrays), seal=False)
    with sluice.connect(cluster) as other:
        wait_until(lambda: any(buffer.stream == stream for buffer in other.status().buffers))


@pytest.mark.parametrize("flaw", ["overlap", "name", "overflow", "timeout"])
def test_each_waiting_put_has_its_own_outcome(
    client: sluice.Client, stream: str, flaw: str
) -> None:
    arrays = fields(9)
    specs = [sluice.Array(name, "f4", 50, convertible=True) for name in arrays]
    layout = declare(*specs, queue_limit=1, expected_bytes=9 * 200)
    writer = client.writer(stream)
    writer.put(0, {}, layout)
    flawed, expected = {
        "overlap": ({"v0": np.zeros(7, "f4")}, errors.ConflictError),
        "name": ({"nobody": np.zeros(7, "f4")}, errors.NoSuchArrayError),
        "overflow": ({"v4": np.full(50, 1e300)}, errors.InvalidArgumentError),
        "timeout": ({"v4": arrays["v4"]}, errors.BackpressureError),
    }[flaw]
    calls = [flawed if name == "v4" else {name: values} for name, values in arrays.items()]
    puts = [
        writer.start_put(
            1, call, layout, seal=False, timeout=0.1 if flaw == "timeout" and call is flawed else 60
        )
        for call in calls
    ]
    seal = writer.start_put(1, {}, layout)
    if flaw == "timeout":
        wait_until(puts[4].done)
    make_room(client, stream)
    assert code_of(seal) is errors.CancelledError
    assert list(map(code_of, puts)) == [None] * 4 + [expected] + [None] * 4
    writer.put(1, {"v4": arrays["v4"]}, layout)
    check(client, stream, arrays, 1)


@pytest.mark.usefixtures("one_run")
@pytest.mark.parametrize("seed", range(12))
def test_a_repeat_does_not_depend_on_how_the_calls_left(
    client: sluice.Client, stream: str, seed: int
) -> None:
    draw = random.Random(seed)
    sizes = [draw.choice([1, 50, 50, 50, 3000, 100_000, 200_000]) for _ in range(30)]
    arrays = {
        f"v{n}": np.arange(size, dtype=draw.choice(["u1", "f4", "f8"]))
        for n, size in enumerate(sizes)
    }
    layout = declaration_of(arrays)

    def write(names: list[str], seals: bool) -> None:
        writer, some = client.writer(stream), {name: arrays[name] for name in names}
        way = draw.randrange(3)
        if way == 0 and seals:
            with writer.begin(0, layout) as draft:
                add_all(draft, some, buffer=draw.choice([None, 1000, 2 * MIB]))
            return
        for name in some:
            put = writer.start_put(0, {name: some[name]}, layout, seal=False)
            if way == 1:
                put.wait()
        if seals:
            writer.put(0, {}, layout)
        writer.detach()

    write(draw.sample(list(arrays), 15), seals=False)
    for _ in range(3):
        write(draw.sample(list(arrays), len(arrays)), seals=True)
    check(client, stream, arrays)
    draft = client.writer(stream).begin(0, layout)
    add_all(draft, {"v0": arrays["v0"][:0], "v1": arrays["v1"]})
    with pytest.raises(errors.ConflictError, match="other bytes"):  # noqa: PT012
        draft.add({"v2": arrays["v2"] + 1})
        draft.seal()


@pytest.mark.usefixtures("one_run")
def test_ranks_add_lists_shared_values_and_converted_ones(
    client: sluice.Client, stream: str
) -> None:
    names = [f"v{number}" for number in range(5)]
    specs = [sluice.Array(name, "f4", 90, convertible=True) for name in names]
    layout = declare(*specs, sluice.Array("time", "f8", shared=True), participants=3)
    cells = np.random.default_rng(1).permutation(90).reshape(3, 30)
    # Only the first declares, and it has not sealed when the others need that.
    drafts = [client.writer(stream, rank).begin(0, None if rank else layout) for rank in range(3)]
    for number, name in enumerate(names):
        for draft, own in zip(drafts, cells, strict=True):
            draft.add({name: own + 0.5 * number}, start=sluice.IndexList(own))
    for draft in drafts:
        draft.add({"time": np.array(4.0)})
        draft.seal()
    expected = {name: np.arange(90) + 0.5 * number for number, name in enumerate(names)}
    check(client, stream, {**expected, "time": np.array(4.0)})


@pytest.mark.parametrize("way", ["started", "added"])
def test_levels_of_strided_fields_in_any_order(
    client: sluice.Client, stream: str, way: str
) -> None:
    draw = np.random.default_rng(2)
    arrays = {f"v{n}": draw.random((n + 1, 3 + 300 * (n % 2), 2)) for n in range(8)}
    layout, writer = declaration_of(arrays), client.writer(stream)
    levels = [
        sluice.Piece(name, np.asfortranarray(values)[level : level + 1], (level, 0, 0))
        for name, values in arrays.items()
        for level in range(len(values))
    ]
    for step in 0, 1, 1:  # Each time a few are given twice.
        calls = [[levels[at % len(levels)]] for at in draw.permutation(len(levels) + 3 * step)]
        if way == "added":
            with writer.begin(step, layout) as draft:
                for call in calls:
                    draft.add(call)
        else:
            puts = [writer.start_put(step, call, layout, seal=False) for call in calls]
            assert not any(map(code_of, [*puts, writer.start_put(step, {}, layout)]))
    check(client, stream, arrays, 0)
    check(client, stream, arrays, 1)


@pytest.mark.parametrize("end", ["cancelled", "timeout"])
def test_started_puts_that_leave_as_one_end_one_by_one(
    client: sluice.Client, stream: str, end: str
) -> None:
    arrays = fields(6)
    writer, layout = held_up(client, stream, arrays)
    timeout = 1 if end == "timeout" else 60
    puts = [
        writer.start_put(1, {name: values}, layout, seal=False, timeout=timeout)
        for name, values in arrays.items()
    ]
    seal = writer.start_put(1, {}, layout)
    if end == "timeout":
        assert list(map(code_of, puts)) == [errors.BackpressureError] * 6
    else:
        writer._pending.remove(puts[2])
        puts.pop(2)._cancel()  # As the end of a `with` block cancels it.
    make_room(client, stream)
    assert code_of(seal) is errors.CancelledError
    if end == "cancelled":
        assert not any(map(code_of, puts))
    lacking = arrays if end == "timeout" else {"v2": arrays["v2"]}
    assert not any(map(code_of, start_all(writer, 1, lacking, layout)))
    check(client, stream, arrays, 1)


@pytest.mark.usefixtures("one_run")
@pytest.mark.parametrize("seed", range(6))
def test_adds_against_lists_share_them_and_repeat_in_any_company(
    client: sluice.Client, stream: str, seed: int
) -> None:
    draw = np.random.default_rng(seed)
    cells = [60, 20_000][seed % 2]
    arrays = {
        f"v{n}": draw.random((1 + n % 3, cells)).astype(draw.choice(["f4", "f8"]))
        for n in range(24)
    }
    layout = declaration_of(arrays, participants=2)
    halves = [draw.permutation(cells).reshape(2, -1) for _ in range(2)]  # As cells and edges are.
    lists = [[sluice.IndexList(own) for own in both] for both in halves]

    def adds(rank: int) -> list[sluice.Piece]:
        return [
            sluice.Piece(name, row[None, halves[n % 2][rank]], (level, lists[n % 2][rank]))
            for n, (name, values) in enumerate(arrays.items())
            for level, row in enumerate(values)
        ]

    def write(step: int, rank: int, pieces: list[sluice.Piece], way: int, seals: bool) -> None:
        writer = client.writer(stream, rank)
        if way == 0:
            with writer.begin(step, layout) as draft:
                for piece in pieces:
                    draft.add([piece])
            return
        for put in [writer.start_put(step, [piece], layout, seal=False) for piece in pieces]:
            put.wait()
        writer.put(step, [], layout, seal=seals)

    def shuffled(rank: int) -> list[sluice.Piece]:
        pieces = adds(rank)
        return [pieces[at] for at in draw.permutation(len(pieces))]

    write(0, 0, adds(0), 0, True)
    write(0, 1, shuffled(1)[:9], 1, False)
    for rank, way in (0, 1), (0, 0), (1, 0), (1, 1), (0, 0):
        write(0, rank, shuffled(rank), way, True)
    name, values, start = adds(0)[5]
    for way in 0, 1:
        with pytest.raises(errors.ConflictError, match="other bytes"):
            write(
                0, 0, [*adds(0)[:5], sluice.Piece(name, np.asarray(values) + 1, start)], way, True
            )
    for rank in 0, 1:
        write(1, rank, adds(rank), 0, True)
    stored = {
        buffer.step: buffer.memory_bytes
        for buffer in client.status().buffers
        if buffer.stream == stream
    }
    assert stored[1] < stored[0]
    check(client, stream, arrays, 0)
    check(client, stream, arrays, 1)
    write(2, 0, adds(0), 0, True)
    with pytest.raises(errors.OverlapError):
        write(2, 1, [*adds(1)[2:], *adds(0)[:2]], 0, True)


def test_small_adds_wait_only_once_the_buffer_is_full(client: sluice.Client, stream: str) -> None:
    arrays = fields(100, 25_000)
    writer, layout = held_up(client, stream, arrays)
    draft, left = writer.begin(1, layout), list(arrays)
    with pytest.raises(errors.BackpressureError):  # noqa: PT012
        while True:
            draft.add({left[0]: arrays[left[0]]}, timeout=0.1)
            del left[0]
    assert 3 * MIB < (100 - len(left)) * 100_000 <= 4 * MIB
    make_room(client, stream)
    add_all(draft, {name: arrays[name] for name in left[1:]})
    with pytest.raises(errors.CancelledError, match="did not seal"):
        draft.seal()
    draft.add({left[0]: arrays[left[0]]})
    draft.seal()
    check(client, stream, arrays, 1)


def test_a_large_add_is_not_copied(one_thread_client: sluice.Client, stream: str) -> None:
    arrays = {"t": np.random.default_rng(1).integers(0, 256, 64 * MIB, "u1")}
    with one_thread_client.writer(stream).begin(0, declaration_of(arrays)) as draft:
        assert peak_growth(lambda: draft.add(arrays)) < 24 * MIB
    one_thread_client.reader(stream, "analysis").open(0).release()


def test_a_seal_repeats_the_large_add_that_its_buffer_holds(
    client: sluice.Client, stream: str
) -> None:
    arrays = fields(2, 300_000)
    writer, layout = held_up(client, stream, arrays)
    draft = writer.begin(1, layout)
    add_all(draft, arrays, buffer=2 * MIB, timeout=0.3)
    with pytest.raises(errors.RetryableError):
        draft.seal(timeout=1)
    make_room(client, stream)
    draft.seal()
    writer.close()
    check(client, stream, arrays, 1)


def test_a_draft_does_not_hide_that_its_writer_has_failed(
    client: sluice.Client, stream: str
) -> None:
    arrays = fields(1)
    layout = declaration_of(arrays, fill_timeout=1)
    with pytest.raises(ZeroDivisionError), client.writer(stream) as writer:  # noqa: PT012
        draft = writer.begin(0, layout)
        draft.add(arrays)
        draft.seal()
        raise ZeroDivisionError
    with pytest.raises(errors.ProducerLostError):
        client.reader(stream, "analysis").open(1)


def test_a_forked_child_leaves_a_draft_alone(client: sluice.Client, stream: str) -> None:
    arrays = fields(3)
    with client.writer(stream).begin(0, declaration_of(arrays)) as draft:
        add_all(draft, arrays)
        assert run_forked(draft.drop) == 0
    check(client, stream, arrays)


@pytest.mark.parametrize(
    ("mistake", "error"),
    [
        ({"nobody": np.zeros(3)}, errors.NoSuchArrayError),
        ({"v0": np.zeros(3, "f4")}, errors.ConflictError),
        ({"v1": object()}, errors.InvalidArgumentError),
        (iter([]), TypeError),
    ],
)
def test_no_seal_passes_a_failed_add(
    client: sluice.Client, stream: str, mistake: Any, error: type[Exception]
) -> None:
    arrays = fields(3)
    writer, layout = client.writer(stream), declaration_of(arrays)
    draft = writer.begin(0, layout)
    draft.add({"v0": arrays["v0"]})
    with pytest.raises(error):  # noqa: PT012
        draft.add(mistake)
        draft.seal()
    with pytest.raises((errors.InvalidArgumentError, error)):
        draft.seal()
    with pytest.raises(errors.CancelledError):
        writer.put(0, {}, layout)
    with writer.begin(0, layout) as again:
        add_all(again, arrays)
    check(client, stream, arrays)


def test_a_dropped_draft_does_not_hide_an_abort(client: sluice.Client, stream: str) -> None:
    arrays = fields(8)
    writer, layout = client.writer(stream), declaration_of(arrays)
    client.declare(stream, 0, layout)
    with pytest.raises(ZeroDivisionError), writer.begin(0, layout) as draft:  # noqa: PT012
        add_all(draft, arrays)
        raise ZeroDivisionError
    client.abort(stream, 0)
    for name in arrays:
        with pytest.raises(errors.AbortedError):
            writer.put(0, {name: arrays[name]}, layout, seal=False)
    with pytest.raises(errors.AbortedError):
        writer.put(0, {}, layout)


def test_nothing_else_ends_a_step_or_a_writer_over_a_draft(
    client: sluice.Client, stream: str
) -> None:
    arrays = fields(3)
    writer, layout = client.writer(stream), declaration_of(arrays)
    with pytest.raises(ZeroDivisionError), writer.begin(0, layout) as draft:  # noqa: PT012
        add_all(draft, arrays)
        with pytest.raises(errors.CancelledError, match="seal the draft"):
            writer.put(0, {}, layout)
        with pytest.raises(errors.CancelledError, match="seal that draft"):
            writer.close()
        raise ZeroDivisionError
    with pytest.raises(errors.CancelledError, match="did not seal"):
        writer.begin(0, layout).seal()
    with pytest.raises(errors.NotYetError):
        client.reader(stream, "analysis", timeout=0).open(0)
    assert not any(map(code_of, start_all(writer, 0, arrays, layout)[:-1]))
    check(client, stream, arrays)


def test_a_rank_that_keeps_adding_is_not_late(client: sluice.Client, stream: str) -> None:
    arrays = fields(50)
    draft = client.writer(stream).begin(0, declaration_of(arrays, fill_timeout=2))
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(check, client, stream, arrays)
        for name, values in arrays.items():
            draft.add({name: values})
            time.sleep(0.1)
        draft.seal()
        reading.result()


def test_threads_add_to_one_draft(client: sluice.Client, stream: str) -> None:
    arrays = fields(400, 10_000)
    with (
        client.writer(stream).begin(0, declaration_of(arrays)) as draft,
        ThreadPoolExecutor(4) as pool,
    ):
        list(pool.map(lambda name: draft.add({name: arrays[name]}), arrays))
    check(client, stream, arrays)
