"""Values arrive where they belong, from and into any kind of memory."""

import array
import pickle
from collections.abc import Callable

import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal

import sluice
from sluice import Array, Client, Declaration, Piece, errors
from support import MIB, Values, declaration_of, hand_over, held_steps, peak_growth, wait_until

VIEWS: dict[str, Callable[[Values], Values]] = {
    "packed": lambda a: a,
    "interior": lambda a: a[:, 2:-2, 2:-2],
    "stepped": lambda a: a[::2, 1::3, ::5],
    "transposed": lambda a: a.transpose(2, 0, 1),
    "reversed": lambda a: a[::-1, :, ::-1],
    "one element": lambda a: a[1, 2, 3, ...],
    "empty": lambda a: a[:, 4:4],
}


def field(*shape: int) -> Values:
    return np.arange(np.prod(shape), dtype=np.float64).reshape(shape)


@pytest.mark.parametrize("view", VIEWS.values(), ids=VIEWS)
def test_views_are_put_and_filled_in_place(
    client: Client, stream: str, view: Callable[[Values], Values]
) -> None:
    source = field(6, 40, 50)
    target, expected = np.full_like(source, -1), np.full_like(source, -1)
    view(expected)[...] = view(source)
    with hand_over(client, stream, {"t": view(source)}) as step:
        assert_array_equal(step["t"].read(), view(source))
        step.read_into({"t": view(target)})
        step.release()
    assert_array_equal(target, expected)


def test_a_view_is_sent_once_with_no_temporary(one_thread_client: Client, stream: str) -> None:
    client = one_thread_client

    def received() -> int:
        return sum(node.usage.received_bytes for node in client.status().nodes)

    view = field(16, 1028, 516)[::-1, 2:-2, 2:-2].transpose(1, 0, 2)
    assert view.nbytes == 64 * MIB
    before = received()
    with client.writer(stream) as writer:
        growth = peak_growth(lambda: writer.put(0, {"t": view}, declaration_of({"t": view})))
    assert growth < view.nbytes / 2
    assert view.nbytes <= received() - before < 1.6 * view.nbytes  # Parity adds half.
    with client.reader(stream, "analysis").next() as step:
        expected = view.copy()
        view[...] = 0
        assert peak_growth(lambda: step["t"].read(out=view)) < view.nbytes / 2
        step.release()
    assert_array_equal(view, expected)


def test_a_view_needs_no_temporary_on_several_threads_either(client: Client, stream: str) -> None:
    """Each of up to four has 8 MiB in flight. A client takes them once one has been its limit."""
    view = field(40, 1028, 516)[::-1, 2:-2, 2:-2].transpose(1, 0, 2)
    assert view.nbytes == 160 * MIB
    reader = client.reader(stream, "analysis")

    def hand_over_three() -> None:
        with client.writer(stream) as writer:
            for number in range(3):
                writer.put(number, {"t": view}, declaration_of({"t": view}))
                with reader.next() as step:
                    step["t"].read(out=view)
                    step.release()

    assert peak_growth(hand_over_three) < view.nbytes / 2


def test_every_type_keeps_its_values(client: Client, stream: str) -> None:
    arrays = {code: (np.arange(-3, 4) * 17).astype(code) for code in "bBhHiIlLqQfdFD"}
    with hand_over(client, stream, arrays) as step:
        for name, values in step.read().items():
            assert_array_equal(values, arrays[name], strict=True)
        assert list(step) == list(arrays)
        step.release()


def test_sources_need_not_be_plain_numpy_arrays(client: Client, stream: str) -> None:
    unaligned = np.zeros(3, [("flag", "u1"), ("value", "f8")])["value"]
    unaligned[:] = 1, 2, 3
    sources: dict[str, object] = {
        "float": 1.5,
        "scalar": np.float32(2.5),
        "list": [[1, 2], [3, 4]],
        "bytearray": bytearray(b"abc"),
        "array": array.array("h", [5, -6]),
        "broadcast": np.broadcast_to(np.arange(3), (4, 3)),
        "unaligned": unaligned,
        "xarray": xarray.DataArray(field(2, 3)),
    }
    expected = {name: np.asarray(source) for name, source in sources.items()}
    with client.writer(stream) as writer:
        writer.put(0, sources, declaration_of(expected))  # type: ignore[arg-type]
    with client.reader(stream, "analysis").next() as step:
        for name, values in expected.items():
            assert_array_equal(np.asarray(step[name]), values, strict=True)
        step.release()


@pytest.mark.parametrize("fill", [-999.0, np.nan])
def test_land_tiles_read_as_the_fill_value_and_are_listed(
    client: Client, stream: str, fill: float
) -> None:
    tiles = [np.s_[y : y + 5, x : x + 6] for y in range(0, 20, 5) for x in range(0, 24, 6)]
    sea = [tile for at, tile in enumerate(tiles) if at not in (0, 5, 6)]
    values, expected = field(20, 24), np.full((20, 24), fill)
    arrays = [Array("t", "f8", values.shape, fill=fill), Array("unfilled", "f8", values.shape)]
    declaration = Declaration(arrays, participants=len(sea), consumers={"analysis": 1})
    for rank, tile in enumerate(sea):
        expected[tile] = values[tile]
        with client.writer(stream, rank) as writer:
            pieces = {"t": values[tile], "unfilled": values[tile]}
            writer.put(0, pieces, declaration, start=[axis.start for axis in tile])

    with client.reader(stream, "analysis").next() as step:
        assert step.declaration == declaration == pickle.loads(pickle.dumps(declaration))
        assert_array_equal(step["t"][...], expected)
        listed = np.zeros(values.shape, int)
        for hole in step["t"].holes():
            listed[hole] += 1
        assert_array_equal(listed, expected != values)
        with pytest.raises(errors.HoleError, match="unfilled"):
            step["unfilled"][...]
        # The enclosing box has holes, but the selection steps over them.
        assert_array_equal(step["unfilled"][5:10, ::23], values[5:10, ::23])
        step.release()


def test_ranks_with_nothing_to_put_or_read_still_count(client: Client, stream: str) -> None:
    values = field(10)
    declaration = declaration_of({"t": values}, participants=8, consumers={"analysis": 2})
    for rank in range(8):
        with client.writer(stream, rank) as writer:
            nothing = [Piece("t", values[:0], [rank])] if rank % 2 else []
            writer.put(0, [Piece("t", values)] if rank == 7 else nothing, declaration)
    for step in client.reader(stream, "analysis", 0):
        assert_array_equal(step["t"][:], values)
        step.release()
    assert held_steps(client, stream) == [0]
    with client.reader(stream, "analysis", 1).next() as step:
        assert step.read([]) == {}
        step.release()
    wait_until(lambda: not held_steps(client, stream))


def test_each_step_has_its_own_shape(client: Client, stream: str) -> None:
    sizes = [200, 100, 0, 300, 300]
    with client.writer(stream) as writer:
        for number, size in enumerate(sizes):
            writer.put(number, {"p": field(size)}, declaration_of({"p": field(size)}))
    for step, size in zip(client.reader(stream, "analysis"), sizes, strict=True):
        assert step["p"].shape == (size,)
        assert_array_equal(step["p"][:], field(size))
        step.release()


def test_scattered_runs_take_one_call_a_rank(client: Client, stream: str) -> None:
    values = field(7000, 3)
    owners = np.random.default_rng(1).permutation(7000) % 7
    declaration = declaration_of({"t": values.ravel()}, participants=7)
    for rank in range(7):
        runs = [Piece("t", values[run], [3 * run]) for run in np.flatnonzero(owners == rank)]
        with client.writer(stream, rank) as writer:
            writer.put(0, runs, declaration)
    thirds = np.empty((3, 7000))
    with client.reader(stream, "analysis").next() as step:
        step.read_into([Piece("t", third, [7000 * at]) for at, third in enumerate(thirds)])
        step.release()
    assert_array_equal(thirds.ravel(), values.ravel())


@pytest.mark.parametrize("count", [100, 1_000, 10_000])
def test_many_small_arrays_go_in_one_call(client: Client, stream: str, count: int) -> None:
    values = field(count, 5)
    with hand_over(client, stream, {f"v{at}": row for at, row in enumerate(values)}) as step:
        assert_array_equal(list(step.read().values()), values)
        step.release()


def test_an_absent_array_differs_from_a_step_not_yet_there(client: Client, stream: str) -> None:
    hourly = [Array("t", "f8", 2, units="K"), Array("time", "f8", units="s")]
    daily = [*hourly, Array("mean", "f8", 2, units="K")]
    reader = client.reader(stream, "analysis")
    with client.writer(stream) as writer:
        for number, arrays in (23, hourly), (24, daily):
            values = {spec.name: np.full(spec.shape, float(number)) for spec in arrays}
            writer.put(number, values, Declaration(arrays, consumers={"analysis": 1}))
        with reader.next() as step:
            assert {name: step[name].units for name in step} == {"t": "K", "time": "s"}
            assert "mean" not in step
            with pytest.raises(errors.NoSuchArrayError, match=r"^step 23 .* has no array 'mean'"):
                step["mean"]
            step.release()
        with reader.next() as step:
            assert step["time"][()] == step["mean"][-1] == 24
            step.release()
        reader.timeout = 0.2
        with pytest.raises(errors.NotYetError):
            reader.next()


def test_xarray_gets_dimensions_units_and_coordinates(client: Client, stream: str) -> None:
    arrays = [
        Array("t", "f8", (2, 3, 4), dims=("z", "y", "x"), units="°C", fill=-1),
        Array("x", "f8", 4, dims="x", units="m"),
        Array("other", "f8", 5),
    ]
    with client.writer(stream) as writer:
        values = {spec.name: field(*spec.shape) for spec in arrays}
        writer.put(7, values, sluice.Declaration(arrays, consumers={"analysis": 1}))
    expected = xarray.Dataset(
        {
            "t": (("z", "y", "x"), values["t"], {"units": "°C"}),
            "other": ("other_dim_0", values["other"]),
        },
        coords={"x": ("x", values["x"], {"units": "m"})},
        attrs={"step": 7},
    )
    with client.reader(stream, "analysis").next() as step:
        assert step.to_xarray().identical(expected)
        part = step.to_xarray(["t", "x"], isel={"z": -1, "x": slice(1, None, 2)})
        assert part.identical(expected[["t"]].isel(z=-1, x=slice(1, None, 2)))
        assert part["t"].encoding["_FillValue"] == -1
        with pytest.raises(errors.InvalidArgumentError, match="depth"):
            step.to_xarray(isel={"depth": 0})
        step.release()
