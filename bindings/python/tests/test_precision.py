"""Arrays whose declarations ask for less precision."""

from typing import Any

import numpy as np
import pytest

import sluice
from sluice.errors import ConflictError, InvalidArgumentError
from support import Values, peak_growth

TOO_LARGE = float.fromhex("0x1.ffffffp127")  # The least float64 that a cast makes infinite.


def declared(*arrays: sluice.Array, **options: Any) -> sluice.Declaration:
    return sluice.Declaration(arrays, consumers={"g": 1}, **options)


def field(shape: tuple[int, ...], dtype: str) -> Values:
    random = np.random.default_rng(7)
    return np.asarray(random.normal(size=shape) * 10.0 ** random.integers(-9, 9, shape), dtype)


def rounded(values: Values, bits: int) -> Values:
    """By arithmetic, where Sluice works on the bits."""
    fraction, exponent = np.frexp(values)
    return np.asarray(
        np.ldexp(np.rint(fraction * 2.0 ** (bits + 1)), exponent - bits - 1), values.dtype
    )


@pytest.mark.parametrize("shape", [(), (3, 5), (70, 90), (9, 301, 407)])
@pytest.mark.parametrize(("dtype", "bits"), [("f4", 1), ("f4", 12), ("f4", 23), ("f8", 30)])
def test_puts_of_every_size_are_rounded_and_the_callers_array_is_not(
    client: sluice.Client, stream: str, shape: tuple[int, ...], dtype: str, bits: int
) -> None:
    """The three bytes before it make fragments end inside its elements."""
    values, odd = field(shape, dtype), np.ones(3, "u1")
    declaration = declared(
        sluice.Array("odd", "u1", 3),
        sluice.Array("t", dtype, shape, keep_bits=bits),
        sluice.Array("exact", dtype, shape),
    )
    client.writer(stream).put(0, {"odd": odd, "t": values, "exact": values}, declaration)
    step = client.reader(stream, "g").next()
    assert values.tobytes() == field(shape, dtype).tobytes() == step["exact"].read().tobytes()
    assert step["t"].read().tobytes() == rounded(values, bits).tobytes()
    assert (step["t"].keep_bits, step["exact"].keep_bits) == (bits, None)
    assert step.to_xarray("t")["t"].attrs["quantization_nsb"] == bits
    assert step.declaration == declaration
    step.release()


def test_halos_lists_and_shared_arrays_are_rounded_each_to_its_own_bits(
    client: sluice.Client, stream: str
) -> None:
    values = field((6, 50_002), "f4")[::-1, 1:-1]
    order = np.random.default_rng(1).permutation(50_000)
    bits = {"halo": 9, "listed": 10, "also listed": 11}
    arrays = [sluice.Array(name, "f4", values.shape, keep_bits=bits[name]) for name in bits]
    start = (0, sluice.IndexList(order))
    pieces = [
        sluice.Piece("halo", values),
        sluice.Piece("listed", values[:, order], start),
        sluice.Piece("also listed", values[:, order], start),
        sluice.Piece("time", values[:, 0]),
    ]
    time = sluice.Array("time", "f4", 6, shared=True, keep_bits=4)
    client.writer(stream).put(0, pieces, declared(*arrays, time))
    step = client.reader(stream, "g").next()
    for name, kept in bits.items():
        np.testing.assert_array_equal(step[name], rounded(values, kept))
    np.testing.assert_array_equal(step["time"], rounded(values[:, 0], 4))
    step.release()


@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_marks_and_what_is_no_normal_number_stay(
    client: sluice.Client, stream: str, dtype: str
) -> None:
    limits = np.finfo(dtype)
    values = np.array(
        [np.nan, 1e20, -999, 1024, 1024.5, -0.0, -np.inf, limits.max, limits.tiny / 3], dtype
    )
    values.view(f"u{values.itemsize}")[0] += 1
    attrs = {"missing_value": [-999, 1024]}
    array = sluice.Array("t", dtype, len(values), fill=1e20, attrs=attrs, keep_bits=3)
    client.writer(stream).put(0, {"t": values}, declared(array))
    step = client.reader(stream, "g").next()
    assert step["t"].read().tobytes() == values.tobytes()
    step.release()


@pytest.mark.parametrize("length", [4, 500_000])
def test_a_repeat_is_compared_after_rounding(
    client: sluice.Client, stream: str, length: int
) -> None:
    values = field((length,), "f4")
    declaration = declared(sluice.Array("t", "f4", length, keep_bits=8))
    for again in (values, values, rounded(values, 8)):
        client.writer(stream).put(0, {"t": again}, declaration)
    with pytest.raises(ConflictError):
        client.writer(stream).put(0, {"t": 2 * values}, declaration)
    with pytest.raises(ConflictError, match="'t' keep_bits: 8, not 9"):
        client.declare(stream, 0, declared(sluice.Array("t", "f4", length, keep_bits=9)))


@pytest.mark.parametrize(
    ("dtype", "bits", "words"),
    [
        ("f4", 24, "has only 23"),
        ("f8", 53, "has only 52"),
        ("i4", 8, "only for real floats"),
        ("c8", 8, "only for real floats"),
        ("f4", 0, "None to keep all"),
        ("f4", True, "None to keep all"),
        ("f4", -1, "out of range for keep_bits"),
    ],
)
def test_bits_that_make_no_sense_are_refused(
    client: sluice.Client, stream: str, dtype: str, bits: int, words: str
) -> None:
    with pytest.raises(InvalidArgumentError, match=words):
        client.declare(stream, 0, declared(sluice.Array("t", dtype, 4, keep_bits=bits)))


@pytest.mark.parametrize("shape", [(), (3, 5), (3, 1501, 1507)])
@pytest.mark.parametrize("bits", [None, 12])
@pytest.mark.parametrize(("stored", "other"), [("f4", "f8"), ("f8", "f4")])
def test_a_convertible_array_is_put_and_read_as_the_other_float(
    client: sluice.Client,
    stream: str,
    shape: tuple[int, ...],
    bits: int | None,
    stored: str,
    other: str,
) -> None:
    values = field(shape, other)
    array = sluice.Array("t", stored, shape, convertible=True, keep_bits=bits)
    data = {"odd": np.ones(3, "u1"), "t": values}
    for _ in range(2):
        client.writer(stream).put(0, data, declared(sluice.Array("odd", "u1", 3), array))
    step = client.reader(stream, "g").next()
    expected = rounded(values.astype(stored), bits or 23)
    assert step.declaration.arrays[1] == array
    assert step["t"].read().tobytes() == expected.tobytes()
    for out in (np.empty(shape, other), np.empty(shape, other, order="F")):
        np.testing.assert_array_equal(step["t"].read(out=out), expected)
    step.release()


def test_lists_holes_and_shared_arrays_are_converted(client: sluice.Client, stream: str) -> None:
    values = field((3, 4), "f8")
    declaration = declared(
        sluice.Array("t", "f4", (3, 6), fill=-1, convertible=True),
        sluice.Array("plain", "f4", (3, 6)),
        sluice.Array("time", "f4", 3, shared=True, convertible=True),
    )
    start = (0, sluice.IndexList([4, 0, 1, 3]))
    with_the_same_strides = np.ones((3, 8), "f4")[:, ::2]
    pieces = [
        sluice.Piece("t", values, start),
        sluice.Piece("plain", with_the_same_strides, start),
        sluice.Piece("time", values[:, 0]),
    ]
    client.writer(stream).put(0, pieces, declaration)
    step = client.reader(stream, "g").next()
    got, time, narrow = np.full((3, 5), 7.0), np.empty(3), values.astype("f4")
    wanted = (0, sluice.IndexList([3, -1, 5, 4, 3]))
    step.read_into([sluice.Piece("t", got, wanted), sluice.Piece("time", time)])
    columns = [narrow[:, 3], [7] * 3, [-1] * 3, narrow[:, 0], narrow[:, 3]]
    np.testing.assert_array_equal(got.T, np.array(columns))
    np.testing.assert_array_equal(time, narrow[:, 0])
    assert (step["plain"][:, :2] == 1).all()
    step.release()


@pytest.mark.parametrize("stored", ["f4", "f8"])
def test_only_a_mark_becomes_a_mark_and_only_infinity_becomes_infinity(
    client: sluice.Client, stream: str, stored: str
) -> None:
    fill, most = np.float32(1e20), np.finfo("f4").max
    values = np.array([1e20, 1e20 - 1e5, -np.nextafter(TOO_LARGE, 0), np.inf, np.nan, -0.0, 1e-300])
    beside = np.nextafter(fill, np.float32(0))
    expected = np.array([fill, beside, -most, np.inf, np.nan, -0.0, 1.4e-45], "f4")
    array = sluice.Array("t", stored, 7, fill=1e20, attrs={"missing_value": 0}, convertible=True)
    client.writer(stream).put(0, {"t": values}, declared(array))
    step = client.reader(stream, "g").next()
    assert step["t"].read(out=np.empty(7, "f4")).tobytes() == expected.tobytes()
    step.release()


@pytest.mark.parametrize("bits", [None, 12])
@pytest.mark.parametrize(
    ("form", "length"),
    [("box", 4), ("box", 2_000_000), ("rows", 64), ("rows", 640_000), ("list", 99), ("shared", 4)],
)
def test_a_put_of_a_value_beyond_float32_is_refused(
    client: sluice.Client, stream: str, form: str, length: int, bits: int | None
) -> None:
    """A writer's later puts from the same memory take shorter paths."""
    values = np.ones(length)
    pieces = [sluice.Piece("t", values)]
    if form == "list":
        pieces = [sluice.Piece("t", values, sluice.IndexList(np.arange(length)))]
    if form == "rows":
        rows = enumerate(values.reshape(64, -1))
        pieces = [sluice.Piece("t", row, (number * len(row),)) for number, row in rows]
    array = sluice.Array(
        "t", "f4", length, convertible=True, keep_bits=bits, shared=form == "shared"
    )
    writer, reader = client.writer(stream), client.reader(stream, "g")
    for number, large in enumerate([TOO_LARGE, -1e300, np.finfo("f8").max]):
        values[-2] = large
        with pytest.raises(InvalidArgumentError, match="'t' has a value that is too large"):
            writer.put(number, pieces, declared(array))
        values[-2] = number
        writer.put(number, pieces, declared(array))
        step = reader.next()
        np.testing.assert_array_equal(step["t"], values)
        step.release()


def test_so_is_a_get_but_not_for_a_mark(client: sluice.Client, stream: str) -> None:
    values, most = np.array([1e300, 1e39]), np.finfo("f4").max
    wide = sluice.Array("wide", "f8", 2, fill=1e300, convertible=True)
    narrow = sluice.Array("narrow", "f4", 1, attrs={"missing_value": 1e300}, convertible=True)
    client.writer(stream).put(0, {"wide": values, "narrow": values[:1]}, declared(wide, narrow))
    step = client.reader(stream, "g").next()
    with pytest.raises(InvalidArgumentError, match="too large for float32"):
        step["wide"].read(out=np.empty(2, "f4"))
    assert step["wide"].read(slice(1), out=np.empty(1, "f4")) == step["narrow"].read() == most
    assert step["narrow"].read(out=np.empty(1)) == values[0]
    step.release()


def test_a_mark_comes_back_as_the_float64_that_was_declared(
    client: sluice.Client, stream: str
) -> None:
    array = sluice.Array("t", "f4", 1, fill=1e20, attrs={"_FillValue": 1e20}, convertible=True)
    client.writer(stream).put(0, {"t": np.array([1e20])}, declared(array))
    step = client.reader(stream, "g").next()
    assert step["t"].read(out=np.empty(1)).tolist() == [1e20]
    step.release()


def test_zero_does_not_pass_for_a_tiny_mark(client: sluice.Client, stream: str) -> None:
    tiny = np.finfo("f8").tiny
    array = sluice.Array("t", "f8", 2, fill=tiny, convertible=True)
    client.writer(stream).put(0, [sluice.Piece("t", np.zeros(1, "f4"), (0,))], declared(array))
    step = client.reader(stream, "g").next()
    assert step["t"].read().tolist() == [0, tiny]
    assert step["t"].read(out=np.empty(2, "f4")).view("u4").tolist() == [0, 1]
    step.release()


def test_nothing_else_is_converted(client: sluice.Client, stream: str) -> None:
    writer = client.writer(stream)
    with pytest.raises(InvalidArgumentError, match=r"holds float32, not float64.*convertible"):
        writer.put(0, {"t": np.ones(2)}, declared(sluice.Array("t", "f4", 2)))
    with pytest.raises(InvalidArgumentError, match="holds float32, not int64"):
        writer.put(0, {"t": np.arange(2)}, declared(sluice.Array("t", "f4", 2, convertible=True)))
    with pytest.raises(InvalidArgumentError, match="only real floats"):
        client.declare(stream, 0, declared(sluice.Array("t", "i4", 2, convertible=True)))


def test_neither_side_makes_a_full_copy(client: sluice.Client, stream: str) -> None:
    values = np.random.default_rng(2).random((24, 1024, 1024))
    first, stored_bytes = values[0].copy(), values.nbytes // 2
    declaration = declared(sluice.Array("t", "f4", values.shape, convertible=True, keep_bits=12))
    writer = client.writer(stream)
    assert peak_growth(lambda: writer.put(0, {"t": values}, declaration)) < stored_bytes / 2
    step = client.reader(stream, "g").next()
    assert peak_growth(lambda: step.read_into({"t": values})) < stored_bytes / 2
    np.testing.assert_array_equal(values[0], rounded(first.astype("f4"), 12))
    step.release()
