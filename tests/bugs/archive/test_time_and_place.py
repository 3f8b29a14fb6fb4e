"""Whatever an archive takes of a climate model's fields, it keeps when and where they are."""

import pickle
import re
from pathlib import Path

import numpy as np
import pytest
import xarray

import sluice
from lab import BUILD, SLUICE, Lab, expect, open_bug, run
from lab.adios import adios
from lab.archives import archive, opened, put_and_archive
from lab.cluster import Cluster
from lab.commands import ROOT, Outcome
from lab.models import put_stream
from lab.releases import program_of

NAMES = {"coordinates": "time height", "grid_mapping": "crs", "cell_measures": "area: cells"}
ARRAYS = [
    sluice.Array("time", "float64", units="hours since 2000-01-01", attrs={"bounds": "time_bnds"}),
    sluice.Array("time_bnds", "float64", 2, dims="bnds"),
    sluice.Array("lat", "float64", 2, dims="lat", units="degrees_north", attrs={"bounds": "edges"}),
    sluice.Array("edges", "float64", (2, 2), dims=("lat", "bnds")),
    sluice.Array("lon", "float64", 2, dims="lon", units="degrees_east"),
    sluice.Array("depth", "float64", 2, dims="depth"),
    sluice.Array("height", "float64", units="m"),
    sluice.Array("crs", "int32"),
    sluice.Array("cells", "float32", (2, 2), dims=("lat", "lon")),
    sluice.Array("tas", "float32", (2, 2), dims=("lat", "lon"), attrs=NAMES),
    sluice.Array("area", "float32"),
]
COORDINATES = {"time", "time_bnds", "lat", "edges", "lon", "height", "crs", "cells"}


def two_days(lab: Lab) -> Cluster:
    cluster = lab.up("--nodes", 3)
    fixed = {array.name: np.ones(array.shape, array.dtype) for array in ARRAYS}
    fixed |= {"lat": np.array([10.0, 20.0]), "lon": np.array([30.0, 40.0])}
    hours = [
        {
            "time": np.array(hour + 0.5),
            "time_bnds": np.array([hour, hour + 1.0]),
            "tas": np.full((2, 2), hour, np.float32),
        }
        for hour in range(48)
    ]
    put_stream(cluster, ARRAYS, [fixed | hour for hour in hours])
    return cluster


@pytest.mark.parametrize("options", [[], ["--no-coordinates"]])
def test_arrays_frees_coordinates_unsaved(lab: Lab, options: list[str]) -> None:
    archive(two_days(lab), "--arrays", "tas", *options).must()
    saved = set(opened().variables) - {"step", "tas"}
    expect(saved == (set() if options else COORDINATES), saved)


def test_grid_in_a_step_of_its_own_is_saved(lab: Lab) -> None:
    lon = sluice.Array("lon", "float64", 2, dims="lon")
    tas = sluice.Array("tas", "float64", 2, dims="lon")
    steps = [([array], {array.name: np.array([30.0, 40.0])}) for array in (lon, tas, tas)]
    cluster = lab.up("--nodes", 3)
    cluster.sluice("subscribe", "s", "archive").must()
    store = put_and_archive(cluster, steps, "--arrays", "tas")
    assert store is not None
    assert store.step.values.tolist() == [1, 2]
    expect(opened("out/.sluice/coordinates/s/0").lon.values.tolist() == [30, 40], "it is not saved")


@pytest.mark.parametrize("options", [[], ["--min", 24], ["--mean", 24], ["--arrays", "tas"]])
def test_maxima_have_no_time(lab: Lab, options: list[object]) -> None:
    archive(two_days(lab), "--max", 24, *options).must()
    store = opened(decode_times=False)
    expect(set(store.variables) >= COORDINATES and "time_bnds_max" not in store, store)
    expect(store.time.values.tolist() == [12, 36], store.time)
    expect(store[store.time.bounds].values.tolist() == [[0, 24], [24, 48]], store.time_bnds)
    assert store.tas_max.values[:, 0, 0].tolist() == [23, 47]


def test_manuals_netcdf_makes_cdo_average_two_days(lab: Lab) -> None:
    archive(two_days(lab), to="hours").must()
    recipes = re.findall(
        r"^sluice (convert \S+ --to \S+)$", (ROOT / "docs/archive.md").read_text(), re.M
    )
    expect(recipes, "the manual does not say how to make a netCDF file")
    run(SLUICE, *recipes[0].split()).must()
    operators = "outputf,%g -selindexbox,1,1,1,1 -daymean -selname,tas"
    means = run("cdo", "-s", *operators.split(), "hours.nc").must().out.decode().split()
    expect(means == ["11.5", "35.5"], means)


def test_plain_netcdf_makes_cdo_average_two_days(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    tas = sluice.Array("tas", "float32", (2, 2), dims=("lat", "lon"), attrs={"coordinates": "time"})
    arrays = [*ARRAYS[:2], sluice.Array("lat", "float64", 2, dims="lat"), ARRAYS[4], tas]
    place = {"lat": np.array([10.0, 20.0]), "lon": np.array([30.0, 40.0])}
    hours = [
        {
            "time": np.array(hour + 0.5),
            "time_bnds": np.array([hour, hour + 1.0]),
            "tas": np.full((2, 2), hour, np.float32),
        }
        for hour in range(48)
    ]
    put_stream(cluster, arrays, [place | hour for hour in hours])
    archive(cluster).must()
    opened(decode_times=False).to_netcdf("hours.nc")
    operators = "outputf,%g -selindexbox,1,1,1,1 -daymean -selname,tas"
    means = run("cdo", "-s", *operators.split(), "hours.nc").must().out.decode().split()
    expect(means == ["11.5", "35.5"], means)


@open_bug("late_time_is_not_the_archives_axis")
def test_late_time_is_not_the_archives_axis(lab: Lab, trigger: bool) -> None:
    time, area = ARRAYS[0], ARRAYS[-1]
    dated = ([time, area], {"time": np.array(0.5), "area": np.ones((), np.float32)})
    first = ([area], {"area": np.ones((), np.float32)}) if trigger else dated
    cluster = lab.up("--nodes", 3)
    cluster.sluice("subscribe", "s", "archive").must()
    store = put_and_archive(cluster, [first, dated])
    assert store is not None
    expect(store.area.dims == ("time",), store.area.dims)


def test_cdo_dates_a_row_without_a_time(lab: Lab) -> None:
    """A first step that has only the grid does no harm."""
    if not (BUILD / "lib" / "libsluice_netcdf.so").exists():
        pytest.skip("the netCDF layer is not built")

    def first_day(name: str) -> Outcome:
        operators = "outputf,%g -seldate,2000-01-01 -daymean -selname,area"
        return run(SLUICE, "run", "--netcdf", "--", "cdo", "-s", *operators.split(), name)

    time, area, cells = ARRAYS[0], ARRAYS[-1], ARRAYS[-3]
    cluster = lab.up("--nodes", 3)
    cluster.sluice("subscribe", "s", "archive").must()
    with cluster.connect().writer("s") as model:
        model.put(0, {"cells": np.ones((2, 2), np.float32)}, sluice.Declaration([cells]))
        model.put(1, {"time": 0.5, "area": np.float32(1)}, sluice.Declaration([time, area]))
        assert first_day("sluice:s").must().out.split() == [b"1"]
        model.put(2, {"area": np.float32(9)}, sluice.Declaration([area]))
    live = first_day("sluice:s")
    archive(cluster).must()
    for read in live, first_day("out"):
        expect(read.code != 0 and "step 2 has fields but no 'time'" in read.err, read)


def test_old_folder_changes_its_axis_at_a_rewind(lab: Lab) -> None:
    def put(cluster: Cluster) -> None:
        put_stream(cluster, ARRAYS[:1], [{"time": np.array(0.5)}])

    old = lab.up("--nodes", 3, name="old", program=program_of("0.5.0"))
    old.call(put)
    archive(old).must()
    cluster = lab.up("--nodes", 3)
    for _ in range(2):
        put(cluster)
        archive(cluster, "--replace").must()
        expect(opened().time.dims == ("step",), opened())
        cluster.sluice("rewind", "s", 0).must()


def test_adios2_time_keeps_its_bounds(lab: Lab) -> None:
    cluster = lab.up()
    said = "say t/axis T; say t/bounds ends; say rain/coordinates x"
    puts = "begin; put t 1 0 {0}.5; put ends 2 0 {0} {1}; put rain 1 0 {0}; put x 1 0 7; end"
    steps = "; ".join(puts.format(hour, hour + 1) for hour in range(2))
    assert adios(f"write s; {said}; {steps}; close", Group="archive") == []
    archive(cluster, "--max", 2, "--arrays", "rain").must()
    got = {name: each.values.ravel().tolist() for name, each in opened().variables.items()}
    wanted = {"t": [1], "ends": [0, 2], "x": [7], "rain_max": [1]}
    expect(wanted.items() <= got.items(), got)


def test_xarray_and_netcdf_open_a_folder_that_only_0_5_wrote(
    lab: Lab, monkeypatch: pytest.MonkeyPatch
) -> None:
    def put(cluster: Cluster) -> None:
        arrays = [ARRAYS[0], sluice.Array("tas", "float32", 2, dims="x")]
        hours = [{"time": np.array(n + 0.5), "tas": np.full(2, n, "f4")} for n in range(3)]
        put_stream(cluster, arrays, hours)

    old = lab.up("--nodes", 3, program=program_of("0.5.0"))
    old.call(put)
    archive(old).must()
    with monkeypatch.context() as without:
        without.setenv("PATH", "/nowhere")
        with pytest.raises(sluice.SluiceError, match="on the PATH"):
            xarray.open_dataset("out", engine="sluice")
    monkeypatch.setenv("PATH", str(SLUICE.parent), prepend=":")
    shown = pickle.loads(pickle.dumps(xarray.open_dataset("out", engine="sluice")))
    assert (shown.tas.dims, shown.tas[:, 1].values.tolist()) == (("time", "x"), [0, 1, 2])
    if (BUILD / "lib" / "libsluice_netcdf.so").exists():
        assert "2, 2 ;" in run(SLUICE, "run", "--netcdf", "--", "ncdump", "out").must().text
    assert not Path("out/.sluice/shown").exists()
