"""Streams and archives through `xarray.open_dataset`."""

import multiprocessing
import pickle
import subprocess
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray

import sluice
from sluice.errors import (
    AlreadyFreedError,
    ConflictError,
    InvalidArgumentError,
    NotYetError,
    RewoundError,
)

SHAPE = (5, 70)
DEPTH = np.arange(350.0).reshape(SHAPE)
LAYOUT = sluice.Declaration(
    [
        sluice.Array("time", "float64", units="hours since 2000-01-01", shared=True),
        sluice.Array("x", "float64", SHAPE[1], dims="x"),
        sluice.Array("depth", "float64", SHAPE, dims=("y", "x"), fixed=True),
        sluice.Array("leg", "int32", fixed=True),
        sluice.Array("label", "text", 9, dims="letters"),
        sluice.Array("sst", "float32", SHAPE, dims=("y", "x"), units="K"),
    ],
    consumers={"archive": 1},
    attrs={"title": "bay"},
)


def sst(steps: Iterable[int], leg: int = 0) -> Any:
    """Nobody puts its last row."""
    values = np.array([DEPTH + 1000 * step + leg / 2 for step in steps], np.float32)
    values[:, -1] = np.nan
    return values


class Site:
    def __init__(self, client: sluice.Client, cluster: Path, stream: str, folder: Path) -> None:
        self.client, self.cluster, self.stream, self.folder = client, cluster, stream, folder

    def put(self, steps: range, leg: int = 0, depth: Any = DEPTH) -> None:
        with self.client.writer(self.stream) as writer:
            for step in steps:
                arrays = {"time": step + 0.5, "x": DEPTH[0], "label": f"step {step}"}
                if step == steps[0]:
                    arrays |= {"depth": depth, "leg": np.int32(leg)}
                writer.put(step, arrays | {"sst": sst([step], leg)[0, :-1]}, LAYOUT)

    def archive(self, *options: str) -> None:
        words = ["archive", self.stream, "--cluster", self.cluster, "--to", self.folder, *options]
        subprocess.run(["sluice", *map(str, words)], check=True, capture_output=True)

    def open(self, **options: Any) -> xarray.Dataset:
        return xarray.open_dataset(self.stream, engine="sluice", cluster=self.cluster, **options)


@pytest.fixture
def site(client: sluice.Client, cluster: Path, stream: str, tmp_path: Path) -> Site:
    return Site(client, cluster, stream, tmp_path / "hours")


def test_live_archived_and_joined_steps_are_one_dataset(site: Site) -> None:
    site.put(range(3))
    live = site.open().load()
    assert site.client.observer(site.stream).steps() == [0, 1, 2]
    assert live.sst.dims == ("time", "y", "x")
    assert (live.depth.dims, live.title, live.sst.units) == (("y", "x"), "bay", "K")
    assert live.time.dt.hour.values.tolist() == live.step.values.tolist() == [0, 1, 2]
    assert live.label.values.tolist() == [b"step 0", b"step 1", b"step 2"]
    np.testing.assert_array_equal(live.sst, sst(range(3)))
    site.archive()
    xarray.testing.assert_identical(xarray.open_dataset(site.folder, engine="sluice"), live)
    with pytest.raises(NotYetError, match="only in its archive"):
        site.open()

    site.put(range(3, 9))
    joined = site.open(archive=site.folder, cache=False)
    whole = xarray.DataArray(sst(range(9)), dims=joined.sst.dims)
    draw = np.random.default_rng(0)
    for _ in range(2):
        for _ in range(40):
            index = tuple(drawn_term(draw, length) for length in whole.shape)
            np.testing.assert_array_equal(joined.sst[index], whole[index], str(index))
        site.archive()  # Its live steps are then read from the archive.
    assert site.open(archive=site.folder, first_step=2, last_step=4).step.values.tolist() == [
        2,
        3,
        4,
    ]


def drawn_term(draw: np.random.Generator, length: int) -> Any:
    first, last = sorted(draw.integers(length, size=2).tolist())
    every = int(draw.integers(1, 4))
    terms = [
        first - length,
        slice(first, last + 1, every),
        slice(last, None, -every),
        [last, first],
    ]
    return terms[draw.integers(len(terms))]


def test_a_row_that_has_gone_is_an_error(site: Site) -> None:
    site.put(range(4))
    live = site.open()
    site.archive()
    archived = xarray.open_dataset(site.folder, engine="sluice")
    site.client.rewind(site.stream, 2)
    with pytest.raises(NotYetError, match="has yet to follow a rewind"):
        site.open(archive=site.folder)
    site.put(range(2, 4), leg=1)
    for each in live, pickle.loads(pickle.dumps(live)):
        with pytest.raises((AlreadyFreedError, RewoundError)):
            each.sst[2].load()
    site.archive()
    np.testing.assert_array_equal(archived.sst[:2], sst(range(2)))
    with pytest.raises(RewoundError, match="step 2"):
        archived.sst.load()


def test_only_an_archive_of_every_step_is_joined(site: Site) -> None:
    site.put(range(2))
    site.archive()
    site.put(range(2, 5))
    site.client.reader(site.stream, "archive").release(2)
    with pytest.raises(ConflictError, match="neither of them has step 2"):
        site.open(archive=site.folder)
    site.folder = site.folder.with_name("means")
    site.archive("--mean", "2", "--take-over")
    with pytest.raises(ConflictError, match="every step unreduced"):
        site.open(archive=site.folder)


def test_surviving_steps_keep_their_fixed_values(site: Site) -> None:
    site.put(range(3))
    site.client.rewind(site.stream, 2)
    site.put(range(2, 4), leg=7)
    both = site.open()
    assert (both.leg.item(), both.leg_from_2.item()) == (0, 7)
    site.client.rewind(site.stream, 3)
    site.put(range(3, 4), leg=7, depth=DEPTH + 1)
    with pytest.raises(ConflictError, match=r"step 3 does not fit.*'depth' has changed its values"):
        site.open()
    np.testing.assert_array_equal(site.open(first_step=3).depth, DEPTH + 1)


def test_a_mask_with_holes_is_compared_too(site: Site) -> None:
    layout = sluice.Declaration([sluice.Array("mask", "int8", (2, 2), fixed=True)])
    for step, wet in enumerate([1, 1, 2]):
        site.client.rewind(site.stream, step)
        with site.client.writer(site.stream) as writer:
            writer.put(step, {"mask": np.full((1, 2), wet, np.int8)}, layout)
    assert site.open(last_step=1).mask[0].values.tolist() == [1, 1]
    with pytest.raises(ConflictError, match="'mask' has changed its values"):
        site.open()


def test_a_range_of_archived_rows_has_their_own_fixed_values(site: Site) -> None:
    for leg in range(4):
        site.client.rewind(site.stream, 2 * leg)
        site.put(range(2 * leg, 2 * leg + 2), leg)
    steps = {"first_step": 3, "last_step": 4}
    live = site.open(**steps).load()
    assert (live.leg.item(), live.leg_from_4.item()) == (1, 2)
    site.archive()
    xarray.testing.assert_identical(site.open(archive=site.folder, **steps), live)


def test_rows_that_survive_a_rewind_keep_their_grid(site: Site) -> None:
    site.put(range(3))
    live = site.open()
    site.client.rewind(site.stream, 2)
    np.testing.assert_array_equal(live.isel(time=slice(2)).load().depth, DEPTH)


@pytest.mark.parametrize("fill", [None, 0])
def test_a_live_number_does_not_pass_for_the_archives_mark(site: Site, fill: int | None) -> None:
    layout = sluice.Declaration(
        [sluice.Array("n", "uint8", 2, fill=fill)], consumers={"archive": 1}
    )
    with site.client.writer(site.stream) as writer:
        writer.put(0, {"n": np.array([1, 2], np.uint8)}, layout)
        writer.put(1, {}, layout)
    site.archive()
    mark = site.open(archive=site.folder).n.encoding["_FillValue"]
    with site.client.writer(site.stream) as writer:
        writer.put(2, {"n": np.array([3], np.uint8)}, layout)
        writer.put(3, {"n": np.array([4, mark], np.uint8)}, layout)
    joined = site.open(archive=site.folder)
    np.testing.assert_array_equal(joined.n[:3], [[1.0, 2.0], [np.nan, np.nan], [3.0, np.nan]])
    with pytest.raises(ConflictError, match="step 3, array 'n' holds the number"):
        joined.n.load()


def test_dask_tells_two_opens_apart(site: Site) -> None:
    options: dict[str, Any] = {"engine": "sluice", "cluster": site.cluster, "chunks": {}}
    members: Any = [site.stream]
    site.put(range(1))
    first = xarray.open_dataset(members, **options)
    site.put(range(1, 2))
    site.client.reader(site.stream, "archive").release(0)
    second = xarray.open_dataset(members, **options)
    np.testing.assert_array_equal(second.sst[0], sst([1]))
    for one, other in (first, second), (second, first):
        with pytest.raises(AlreadyFreedError):
            (one.sst.data - other.sst.data).compute()


def test_a_mistyped_folder_is_not_taken_for_a_stream(site: Site) -> None:
    with pytest.raises(InvalidArgumentError, match="is no archive"):
        xarray.open_dataset(site.folder, engine="sluice")


def test_an_ensemble_is_computed_by_other_processes(site: Site) -> None:
    members = [f"{site.stream}-{member}" for member in range(2)]
    for leg, site.stream in enumerate(members):
        site.put(range(3), leg)
    options: dict[str, Any] = {"engine": "sluice", "cluster": site.cluster}
    ensemble = xarray.open_dataset(members, **options).chunk({"member": 1, "time": 1})  # type: ignore[arg-type]
    assert (ensemble.depth.dims, ensemble.leg.values.tolist()) == (("y", "x"), [0, 1])
    with ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as pool:
        got = ensemble.sst.compute(scheduler="processes", pool=pool)
    np.testing.assert_array_equal(got, [sst(range(3), leg) for leg in range(2)])
    site.put(range(3, 4), leg=1)
    with pytest.raises(ConflictError, match="differ in 'step'"):
        xarray.open_dataset(members, **options)  # type: ignore[arg-type]
