"""Arrays of every kind go through `sluice export` and `import`, and Zarr's own tools read them."""

import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import xarray
import zarr

import sluice
from support import Values, declaration_of, declare, running_cluster

TYPES = ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f4", "f8", "c8", "c16"]


class Move:
    """From the module's cluster to one of another size."""

    def __init__(self, source: Path, target: Path, folder: Path) -> None:
        self.source, self.target, self.folder = source, target, folder

    def __call__(self, stream: str) -> sluice.Client:
        for words in (
            ["export", "--cluster", str(self.source), "--to"],
            ["import", "--cluster", str(self.target), "--from"],
        ):
            subprocess.run(["sluice", *words, self.folder, "--", stream], check=True)
        return sluice.connect(self.target)


@pytest.fixture
def move(cluster: Path, tmp_path: Path) -> Iterator[Move]:
    with running_cluster(tmp_path / "target", nodes=5, memory="128MiB") as target:
        yield Move(cluster, target, tmp_path / "saved")


def mask_of(step: sluice.Step, name: str) -> Values:
    mask = np.zeros(step[name].shape, bool)
    for hole in step[name].holes():
        mask[hole] = True
    return mask


def test_every_type_and_shape_comes_back_and_opens_in_zarr(
    client: sluice.Client, stream: str, move: Move
) -> None:
    random = np.random.default_rng(1)
    arrays = {code: random.integers(0, 100, (3, 5)).astype(code) for code in TYPES} | {
        "scalar": np.array(np.pi),
        "empty": np.zeros((4, 0)),
        "eight axes": random.random((2, 1, 3, 1, 2, 2, 1, 3)),
        "uneven chunks": random.random((7, 1501, 1001), np.float32),
        "température": np.array([np.nan, -np.inf, -0.0]),
    }
    with client.writer(stream) as writer:
        writer.put(3, arrays, declaration_of(arrays))
    (step,) = (step.keep().read() for step in move(stream).reader(stream, "analysis"))
    group = zarr.open_group(str(move.folder), mode="r")[f"{stream}/3"]
    assert set(step) == set(group) == set(arrays)
    for name, values in arrays.items():
        for copy in (step[name], np.asarray(group[name][...])):
            assert (copy.dtype, copy.shape) == (values.dtype, values.shape)
            assert copy.tobytes() == values.tobytes()


def test_holes_and_descriptions_come_back_and_open_in_xarray(
    client: sluice.Client, stream: str, move: Move
) -> None:
    dims = ("y", "x")
    layout = declare(
        sluice.Array("temp", "f4", (6, 8), fill=1e20, dims=dims, units="K", attrs={"scale": 2}),
        sluice.Array("eta", "f8", (6, 8), fill=0, dims=dims),
        sluice.Array("bare", "f8", (6, 8), dims=dims),
        sluice.Array("vast", "i2", (1 << 24, 1 << 24), fill=-1, dims=("a", "b")),
        sluice.Array("time", "f8", shared=True),
        attrs={"title": "bay", "levels": np.array([1.5, 2], "f4"), "names": ["a", "b"]},
        expected_bytes=1000,
    )
    tile = np.arange(12).reshape(3, 4)
    with client.writer(stream) as writer:
        pieces = {array.name: tile.astype(array.dtype) for array in layout.arrays[:4]}
        writer.put(0, pieces, layout, start=(2, 3), seal=False)
        writer.put(0, {"time": np.array(9.0)}, layout)
    before = client.reader(stream, "analysis").next()
    after = move(stream).reader(stream, "analysis").next()
    names = ["temp", "eta", "time"]
    xarray.testing.assert_identical(after.to_xarray(names), before.to_xarray(names))
    np.testing.assert_array_equal(mask_of(after, "bare"), mask_of(before, "bare"))
    np.testing.assert_array_equal(after["vast"][:9, :9], before["vast"][:9, :9])
    assert after.attrs["levels"].dtype == np.float32

    opened = xarray.open_dataset(move.folder / stream / "0", engine="zarr", consolidated=False)
    xarray.testing.assert_equal(opened[names], before.to_xarray(names))
    np.testing.assert_array_equal(opened["bare"], opened["eta"])
    assert opened["temp"].attrs == {"units": "K", "scale": 2}
    assert opened.attrs == {"title": "bay", "levels": [1.5, 2], "names": ["a", "b"]}


@pytest.mark.parametrize("fill", [None, 0])
def test_xarray_masks_the_holes_of_integers_and_nothing_that_was_put(
    client: sluice.Client, stream: str, move: Move, fill: int | None
) -> None:
    pieces = {}
    for code in TYPES[:8]:
        least, most = np.iinfo(code).min, np.iinfo(code).max
        exact = min(most, 2**53 - 1)
        pieces[code] = np.array([0, 1, least, most, most - 1, exact, exact - 1], code)
    pieces["exact i8"] = np.array([0, 1, -(2**53), 2**53, 2**53 - 1], "i8")
    pieces["exact u8"] = np.array([0, 1, 2**53, 2**53 - 1], "u8")
    pieces["every byte"] = np.arange(256, dtype="u1")
    pieces["every short"] = np.arange(-(1 << 15), 1 << 15, dtype="i2")
    pieces["the highest"] = np.arange((1 << 32) - (1 << 17), 1 << 32, dtype="u4")
    arrays = [sluice.Array(name, put.dtype, (1 << 23,), fill=fill) for name, put in pieces.items()]
    with client.writer(stream) as writer:
        writer.put(0, pieces, declare(*arrays, expected_bytes=1 << 20), start=(0,))
    after = move(stream).reader(stream, "analysis").next()
    opened = xarray.open_dataset(move.folder / stream / "0", engine="zarr", consolidated=False)
    for name, put in pieces.items():
        np.testing.assert_array_equal(after[name][: len(put)], put)
        assert after[name].holes() == [(slice(len(put), 1 << 23),)]
        assert opened[name][: len(put)].values.tolist() == put.tolist()
        stored = zarr.open(str(move.folder / stream / "0" / name), "r")
        holes = opened[name][[len(put), -1]].values  # Nothing was put of the last chunk.
        if int(put.max()) > 2**53:  # To mask them, xarray would round them.
            mark = opened[name].attrs["sluice_missing_value"]
            assert holes.tolist() == [mark, mark]
        else:
            mark = stored.fill_value
            assert np.isnan(holes).all()
        assert mark not in put.tolist()
        assert stored[: len(put) + 1].tolist() == [*put.tolist(), mark]


@pytest.mark.filterwarnings("ignore:.*multiple fill values")
def test_xarray_masks_what_the_attributes_say_beside_the_holes(
    client: sluice.Client, stream: str, move: Move
) -> None:
    scaled = {"_FillValue": np.int16(-999), "scale_factor": 0.5}
    layout = declare(
        sluice.Array("short", "i2", (4,), fill=0, attrs=scaled),
        sluice.Array("single", "f4", (4,), attrs={"_FillValue": np.float32(1e20)}),
        sluice.Array("unsigned", "i1", (4,), attrs={"_Unsigned": "true"}),
    )
    pieces = {
        "short": np.array([20, -999, 40], "i2"),
        "single": np.array([1, 1e20, 3], "f4"),
        "unsigned": np.array([156, 5, 255], "u1").view("i1"),
    }
    with client.writer(stream) as writer:
        writer.put(0, pieces, layout, start=(0,))
    after = move(stream).reader(stream, "analysis").next()
    opened = xarray.open_dataset(move.folder / stream / "0", engine="zarr", consolidated=False)
    np.testing.assert_array_equal(opened["short"], [10, np.nan, 20, np.nan])
    np.testing.assert_array_equal(opened["single"], [1, np.nan, 3, np.nan])
    np.testing.assert_array_equal(opened["unsigned"], [156, 5, 255, np.nan])
    for name, put in pieces.items():
        np.testing.assert_array_equal(after[name][:3], put)


def test_zarr_sees_an_array_that_holds_the_usual_mark_of_holes(
    client: sluice.Client, stream: str, move: Move, capfd: pytest.CaptureFixture[str]
) -> None:
    mark = 8_765_432_101_234_567
    pieces = {"clash": np.array([mark]), "near": np.array([mark - 1])}
    with client.writer(stream) as writer:
        writer.put(0, pieces, declare(*(sluice.Array(n, "i8", (2,)) for n in pieces)), start=(0,))
    after = move(stream).reader(stream, "analysis").next()
    assert "do not see array" not in capfd.readouterr().out
    assert (after["clash"][0], mask_of(after, "clash").tolist()) == (mark, [False, True])
    opened = xarray.open_dataset(move.folder / stream / "0", engine="zarr", consolidated=False)
    np.testing.assert_array_equal(opened["clash"], [mark, np.nan])
    np.testing.assert_array_equal(opened["near"], [mark - 1, np.nan])


@pytest.mark.parametrize(("dtype", "fill"), [("f4", -1), ("i4", 0)])
def test_a_mesh_with_scattered_holes_fits_a_small_ledger(
    client: sluice.Client, stream: str, move: Move, dtype: str, fill: int
) -> None:
    cells = 300_000
    wet = np.random.default_rng(2).permutation(cells)[: cells // 2]
    layout = declare(sluice.Array("salt", dtype, (cells, 20), fill=fill), participants=2)
    expected = np.full((cells, 20), fill, dtype)
    expected[wet] = wet[:, None] + np.arange(1, 21)
    for rank, own in enumerate(np.array_split(wet, 2)):
        with client.writer(stream, rank) as writer:
            writer.put(0, {"salt": expected[own]}, layout, start=(sluice.IndexList(own), 0))
    step = move(stream).reader(stream, "analysis").next()
    np.testing.assert_array_equal(step["salt"][...], expected)
    np.testing.assert_array_equal(mask_of(step, "salt"), expected == fill)
    stored = zarr.open(str(move.folder / stream / "0/salt"), "r")
    np.testing.assert_array_equal(stored, np.where(expected == fill, stored.fill_value, expected))


def test_a_grid_that_is_kept_for_observers_comes_back(
    client: sluice.Client, stream: str, move: Move
) -> None:
    arrays = {"depth": np.arange(5.0)}
    with client.writer(stream) as writer:
        writer.put(0, arrays, declaration_of(arrays, keep_newest=True))
    client.reader(stream, "analysis").next().release()
    target = move(stream)
    np.testing.assert_array_equal(target.observer(stream).latest()["depth"], arrays["depth"])
    assert list(target.reader(stream, "analysis")) == []


def test_an_export_says_how_an_array_was_rounded(
    client: sluice.Client, stream: str, move: Move
) -> None:
    array = sluice.Array("t", "float32", 2, keep_bits=3)
    with client.writer(stream) as writer:
        declaration = sluice.Declaration([array], consumers={"analysis": 1})
        writer.put(0, {"t": np.array([1.1, 19.5], "float32")}, declaration)
    step = move(stream).reader(stream, "analysis").next()
    saved = zarr.open_group(str(move.folder), mode="r")[f"{stream}/0/t"]
    assert step.declaration.arrays == (array,)
    assert saved.attrs["quantization_nsb"] == 3
    assert list(step["t"]) == list(saved) == [1.125, 20]
    step.release()
