"""Integers that are whole at first, and later absent or holed, as xarray reads their archive."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import pytest
from following import opened, reducing
from numpy.typing import NDArray

import sluice
from lab import Cluster, Lab, program_of

# What is put of each array, from its start. None leaves it out of the step.
Put = dict[str, NDArray[Any] | None]
TYPES = [f"{kind}{bits}" for kind in ("int", "uint") for bits in (8, 16, 32, 64)] + ["bool"]


def put(cluster: Cluster, first: int, steps: Sequence[Put], length: int = 3) -> None:
    with cluster.connect().writer("s") as writer:
        for step, fields in enumerate(steps, first):
            given = {name: row for name, row in fields.items() if row is not None}
            given["always"] = np.zeros(length, "float32")
            arrays = [sluice.Array(name, row.dtype, length, fill=0) for name, row in given.items()]
            pieces = [sluice.Piece(name, row, (0,)) for name, row in given.items()]
            writer.put(step, pieces, sluice.Declaration(arrays, consumers={"archive": 1}))


def archive(cluster: Cluster, *options: object) -> None:
    cluster.sluice("archive", "s", "--to", "out", "--threads", 2, *options).must()


@pytest.mark.parametrize("options", [[], ["--mean", 2], reducing(2)], ids=["steps", "mean", "all"])
def test_missing_integers_are_masked_whenever_they_come(lab: Lab, options: list[object]) -> None:
    cluster = lab.up()
    random = np.random.default_rng(5)

    def draw(dtype: str, step: int) -> NDArray[Any] | None:
        ends = [np.iinfo(dtype).min, np.iinfo(dtype).max] if dtype[-1] in "862" else []
        length = 3 if step < 3 else random.choice([0, 0, 2, 3, 3])
        return random.choice([0, 1, 7, *ends], length).astype(dtype) if length else None

    steps = [{dtype: draw(dtype, step) for dtype in TYPES} for step in range(16)]
    for dtype in TYPES[:3] + TYPES[4:7]:
        steps[2][dtype] = np.array([np.iinfo(dtype).min, np.iinfo(dtype).max, 0], dtype)
    for first, end in (0, 3), (3, 4), (4, 9), (9, 16):
        put(cluster, first, steps[first:end])
        archive(cluster, *options)
        if end == 3 and not options:
            assert [opened()[dtype].dtype.name for dtype in TYPES] == TYPES
    store = opened()
    for dtype in TYPES:
        rows = [step[dtype] for step in steps]
        wanted = [[] if row is None else [[*row, np.nan][:3]] for row in rows]
        if options:
            wanted = [one + other for one, other in zip(wanted[::2], wanted[1::2], strict=True)]
        kinds = {"": "mean"} | ({"_min": "min", "_max": "max"} if "--min" in options else {})
        for suffix, kind in kinds.items():
            reduced = [getattr(np.array(had or [[np.nan] * 3], float), kind)(0) for had in wanted]
            np.testing.assert_array_equal(store[dtype + suffix], reduced, dtype + suffix)


@pytest.mark.parametrize(
    "history", ["------b", "b-b", "-s-sb-"], ids=["late", "absent later", "large later"]
)
def test_large_integers_stay_exact_beside_missing_ones(lab: Lab, history: str) -> None:
    """A chunk has four steps, so the late array's first chunk has none of it."""
    cluster = lab.up("--nodes", 3, "--memory", "128MiB")
    length = 2**20
    rows: dict[str, Any] = {"-": None, "s": np.arange(length), "b": 2**60 + np.arange(length)}
    for step, letter in enumerate(history):
        put(cluster, step, [{"id": rows[letter]}], length)
        archive(cluster, "--exact-integers")
    store = opened()
    mark = store["id"].attrs["sluice_missing_value"]
    assert (store["id"].dtype.name, mark < -(2**62)) == ("int64", True)
    assert list(store.id_step_count) == [letter != "-" for letter in history]
    for step, letter in enumerate(history):
        np.testing.assert_array_equal(store["id"][step], mark if letter == "-" else rows[letter])


@pytest.mark.parametrize("options", [[], reducing(2)], ids=["steps", "all"])
def test_a_folder_of_0_4_0_keeps_its_rows_as_it_gains_a_mark(
    lab: Lab, options: list[object]
) -> None:
    cluster = lab.up(name="old", program=program_of("0.4.0"))
    ends, late = np.array([-32768, 5, 32767], "int16"), np.arange(3)
    cluster.call(lambda old: put(old, 0, [{"n": ends}, {"n": ends}, {"n": ends, "late": late}]))
    cluster.sluice("archive", "s", "--to", "out", *options).must()
    before = opened().load().isel(step=slice(-1))
    cluster = lab.up()
    put(cluster, 3, [{"n": ends[:2], "late": late}])
    archive(cluster, *options)
    after = opened()
    assert after.sel(step=before.step)[list(before)].equals(before)
    np.testing.assert_array_equal(after["n_min" if options else "n"][-1], [-32768, 5, np.nan])
    np.testing.assert_array_equal(after.late[[0, -1]], np.array([[np.nan] * 3, late]))


def test_rows_that_a_rewind_sets_aside_keep_their_marks(lab: Lab) -> None:
    cluster = lab.up()
    ones = np.ones(3, "int32")
    put(cluster, 0, [{"n": ones}, {"n": None}, {"n": 2 * ones[:2]}, {"n": None}])
    archive(cluster)
    cluster.sluice("rewind", "s", 2).must()
    put(cluster, 2, [{"n": None}, {"n": 3 * ones}])
    archive(cluster)
    np.testing.assert_array_equal(opened().n[:, 0], [1, np.nan, np.nan, 3])
    (aside,) = lab.folder.glob("out/.sluice/rewound/2-3-*")
    np.testing.assert_array_equal(opened(aside).n, [[2, 2, np.nan], [np.nan] * 3])


def test_a_value_is_never_taken_for_the_mark(lab: Lab) -> None:
    cluster = lab.up()
    put(cluster, 0, [{"n": np.array([1, 2, 3], "uint8")}, {"n": None}])
    archive(cluster)
    put(cluster, 2, [{"n": np.array([1, 255, 3], "uint8")}])
    refused = cluster.sluice("archive", "s", "--to", "out")
    assert (refused.code, cluster.steps()) == (1, [2])
    assert "marks its holes" in refused.err
    np.testing.assert_array_equal(opened().n[:, 1], [2, np.nan])


def test_an_array_that_uses_every_number_gets_no_mark(lab: Lab) -> None:
    cluster = lab.up()
    put(cluster, 0, [{"n": np.arange(256, dtype="uint8")}, {"n": None}], 256)
    refused = cluster.sluice("archive", "s", "--to", "out")
    assert (refused.code, cluster.steps()) == (1, [1])
    assert "fill value other than zero" in refused.err
    np.testing.assert_array_equal(opened().n, [np.arange(256)])


def test_bounds_span_the_period(lab: Lab) -> None:
    cluster = lab.up()
    arrays = [
        sluice.Array("time", "float64", attrs={"bounds": "time_bnds"}),
        sluice.Array("time_bnds", "int32", 2, dims="nv"),
        sluice.Array("lat", "float32", 2, dims="lat", attrs={"bounds": "lat_bnds"}),
        sluice.Array("lat_bnds", "float32", (2, 2), dims=("lat", "nv")),
        sluice.Array("depth", "float64", attrs={"bounds": "nowhere"}),
    ]
    grid = {"lat": np.array([5, -5], "f"), "lat_bnds": np.array([[10, 0], [0, -10]], "f")}
    for hours in range(3), range(3, 6):
        with cluster.connect().writer("s") as writer:
            for hour in hours:
                bounds = np.array([hour, hour + 1], "int32")
                now = {"time": np.array(hour + 0.5), "time_bnds": bounds, "depth": np.array(1.0)}
                writer.put(hour, grid | now, sluice.Declaration(arrays, consumers={"archive": 1}))
        archive(cluster, *reducing(4))
    store = opened()
    assert store.time_bnds.values.tolist() == [[0, 4], [4, 6]]
    assert (store.lat_bnds == grid["lat_bnds"]).all()
    assert {name for name in store.variables if "bounds" in store[name].attrs} == {"time", "lat"}
