"""What `sluice archive` makes of each kind of array, as Zarr's readers see it."""

import json
import os
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from following import SHAPES, Archiver, Model, opened, reducing

import sluice
from lab import MIB, ROOT, Cluster, Lab, Outcome, run

TYPES = [f"{kind}{bits}" for kind in ("int", "uint") for bits in (8, 16, 32, 64)]
TYPES += ["float32", "float64", "complex64", "complex128", "float16", "bool"]
ZARR_3 = Path(os.environ.get("ZARR_3_PYTHON", ROOT / "build/deps/zarr3/bin/python"))


def declare(*arrays: sluice.Array, **more: Any) -> sluice.Declaration:
    return sluice.Declaration(arrays, consumers={"archive": 1}, **more)


def archive(cluster: Cluster, *options: object, to: str = "out", stream: str = "s") -> Outcome:
    return cluster.sluice("archive", stream, "--to", to, *options)


def check_every_type(lab: Lab, python: object) -> None:
    cluster = lab.up("--nodes", 3, "--memory", "256MiB")
    random = np.random.default_rng(1)
    fields = {name: (random.random((9, 7, 40)) * 100).astype(name) for name in TYPES}
    fields["noise"] = random.integers(0, 2**63, (9, 500))
    fields["scalar"] = np.arange(9.0)
    fields["empty"] = np.zeros((9, 0, 3))
    fields["tiled"] = random.integers(0, 99, (9, *SHAPES["big"])).astype("float32")
    layout = declare(*(sluice.Array(name, f.dtype, f.shape[1:]) for name, f in fields.items()))
    for steps in range(2), range(2, 9):
        with cluster.connect().writer("s") as writer:
            for step in steps:
                writer.put(10 * step, {name: f[step] for name, f in fields.items()}, layout)
        archive(cluster).must()
    run(python, Path(__file__).parent / "read_strictly.py", "out", "read.npz").must()
    read = dict(np.load("read.npz"))
    assert list(read.pop("step")) == list(range(0, 90, 10))
    assert read.keys() == fields.keys()
    for name, field in fields.items():
        np.testing.assert_array_equal(read[name], field, name, strict=True)


def test_zarr_2_reads_every_type(lab: Lab) -> None:
    check_every_type(lab, sys.executable)


@pytest.mark.skipif(not ZARR_3.exists(), reason="scripts/set-up.sh has not installed Zarr 3")
def test_zarr_3_reads_every_type(lab: Lab) -> None:
    check_every_type(lab, ZARR_3)


def test_dataset_keeps_its_meaning(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    arrays = [
        sluice.Array("time", "float64", 1, dims="time", units="hours since 2026-01-01"),
        sluice.Array("lat", "float64", 4, dims="lat", shared=True),
        sluice.Array("sst", "float32", (4, 2), dims=("lat", "x"), units="K", attrs={"a": [1, 2]}),
        sluice.Array("ice", "int8", (4, 3), dims=("lat", "x")),
        sluice.Array("step", "int32"),
        sluice.Array("a/b", "int16"),
        sluice.Array("late", "int16"),
    ]
    with cluster.connect().writer("s") as writer:
        for step in range(3):
            pieces = [
                sluice.Piece("time", np.array([6.0 * step])),
                sluice.Piece("lat", np.arange(4.0)),
                sluice.Piece("sst", np.full((3, 2), step, np.float32), (0, 0)),
                sluice.Piece("ice", np.full((1, 3), 127, np.int8), (step, 0)),
                sluice.Piece("step", np.int32(7)),
                sluice.Piece("late" if step else "a/b", np.int16(5)),
            ]
            writer.put(step, pieces, declare(*arrays, attrs={"title": "bay", "day": step // 2}))
    archive(cluster).must()
    store = opened()
    assert store.attrs == {"title": "bay", "day": 0}
    assert store.sst.dims == ("step", "lat", "x")
    assert store.sst.attrs == {"a": [1, 2], "units": "K"}
    assert list(store.sst.sel(lat=2)[:, 0]) == [0, 1, 2]
    assert store.sst.sel(lat=3).isnull().all()
    assert store.ice.dims == ("step", "lat", "x_")
    np.testing.assert_array_equal(store.ice[..., 0], np.where(np.eye(3, 4), 127, np.nan))
    assert list(store.time.dt.hour[:, 0]) == [0, 6, 12]
    assert list(store.step_) == [7, 7, 7]
    np.testing.assert_array_equal(store["a%2Fb"], [5, np.nan, np.nan])
    assert list(store["a%2Fb_step_count"]) == [1, 0, 0]
    np.testing.assert_array_equal(store.late, [np.nan, 5, 5])
    log = map(json.loads, Path("out/.sluice/log/steps.jsonl").read_text().splitlines())
    assert [line.get("attrs") for line in log] == [None, None, {"title": "bay", "day": 1}]


def test_mesh_with_holes_and_rounded_floats(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3, "--memory", "128MiB")
    cells = 600_000
    owners = np.random.default_rng(0).integers(0, 3, cells)
    layout = declare(sluice.Array("t", "float32", (cells, 2), keep_bits=10), participants=2)
    field = np.arange(3.0 * cells * 2, dtype="float32").reshape(3, cells, 2) % 1000
    client = cluster.connect()
    with client.writer("s", 0) as first, client.writer("s", 1) as second:
        for step in range(3):
            for rank, writer in enumerate([first, second]):
                own = np.flatnonzero(owners == rank)[::-1]
                piece = sluice.Piece("t", field[step, own], (sluice.IndexList(own), 0))
                writer.put(step, [piece], layout)
    archive(cluster, "--group", "daily", "--mean", 3, to="means").must()
    archive(cluster).must()
    field[:, owners == 2] = np.nan
    np.testing.assert_array_equal(opened().t, field)
    np.testing.assert_array_equal(opened("means").t[0], field.mean(axis=0))
    assert opened().t.quantization_nsb == 10
    assert "quantization_nsb" not in opened("means").t.attrs


def test_missing_values_stay_out_of_means(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    big = 2**62 + 1
    layout = declare(
        sluice.Array("filled", "float32", 3, fill=1e20),
        sluice.Array("marked", "int16", 3, attrs={"missing_value": -999, "scale_factor": 0.5}),
        sluice.Array("nan", "float64", 3),
        sluice.Array("holes", "uint8", 3),
        sluice.Array("unsigned", "int8", attrs={"_Unsigned": "true"}),
        sluice.Array("exact", "int64"),
    )
    with cluster.connect().writer("s") as writer:
        for step in range(2):
            row = np.full(3, 2.0 + 2 * step)
            gap = np.arange(3) == 2 * step
            pieces = [
                sluice.Piece("filled", np.where(gap, 1e20, row).astype("float32")),
                sluice.Piece("marked", np.where(gap, -999, 2 * row).astype("int16")),
                sluice.Piece("nan", np.where(gap, np.nan, row)),
                sluice.Piece("holes", row[:2].astype("uint8"), (1 - step,)),
                sluice.Piece("unsigned", np.int8([100, -56][step])),
                sluice.Piece("exact", np.int64(big + step)),
            ]
            writer.put(step, pieces, layout)
    archive(cluster, *reducing(2)).must()
    store = opened().isel(step=0)
    for name in "filled", "marked", "nan", "holes":
        for suffix, wanted in ("", 3), ("_min", 2), ("_max", 4):
            np.testing.assert_array_equal(store[name + suffix], [np.nan, wanted, np.nan], name)
    assert [store["unsigned" + each] for each in ("", "_min", "_max")] == [150, 100, 200]
    assert (store.exact_min.item(), store.exact_max.item()) == (big, big + 1)
    assert store.filled_max.cell_methods == "step: maximum"


def test_step_that_does_not_fit_is_kept(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    usual = sluice.Array("x", "int32", 4), np.ones(4, "int32")
    axis = sluice.Array("x", "int32", 4, dims="x")
    changes = {
        "shape": (usual, (sluice.Array("x", "int32", 5), np.ones(5, "int32"))),
        "type": (usual, (sluice.Array("x", "float32", 4), np.ones(4, "float32"))),
        "units": (usual, (sluice.Array("x", "int32", 4, units="m"), usual[1])),
        "add_offset": (usual, (sluice.Array("x", "int32", 4, attrs={"add_offset": 2}), usual[1])),
        "values": ((axis, usual[1]), (axis, 2 * usual[1])),
    }
    for number, (what, (before, after)) in enumerate(changes.items()):
        stream = f"s{number}"
        with cluster.connect().writer(stream) as writer:
            for step, (array, data) in enumerate([before, before, after]):
                writer.put(step, [sluice.Piece("x", data, (0,))], declare(array))
        refused = archive(cluster, to=stream, stream=stream)
        assert refused.code == 1
        assert what in refused.err
        assert list(opened(stream).step) == [0, 1]
        assert cluster.steps(stream) == [2]
        archive(cluster, to=what, stream=stream).must()
        assert list(opened(what).step) == [2]


def test_archive_takes_what_is_asked(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    model = Model(cluster)
    model.put(*range(1, 14))
    model.writer.close()
    archive(cluster, "--arrays", "time, rare", "--every", 2, "--mean", 3).must()
    store = opened()
    assert set(store) == {"time", "rare", "step_count", "rare_step_count"}
    assert (list(store.step), list(store.time), list(store.rare[:, 0])) == (
        [2, 8],
        [4, 10],
        [4, 10],
    )
    assert cluster.steps() == []


def test_archive_joins_a_running_stream(lab: Lab) -> None:
    """It takes what others still hold, and its periods begin where the stream did."""
    cluster = lab.up("--nodes", 3)
    model = Model(cluster, consumers={"analysis": 1})
    model.put(*range(7))
    for step in range(5):
        model.client.reader("s", "analysis").release(step)
    archiver = Archiver(lab, *reducing(4))
    model.put(*range(7, 13))
    model.writer.close()
    archiver.finish(1)
    model.check_periods([[5, 6, 7], range(8, 12), [12]])


def test_archive_waits_for_an_array_that_comes_later(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    cluster.sluice("subscribe", "s", "archive").must()
    archiver = Archiver(lab, "--arrays", "rare", "--every", 2, "--trust-filters")
    model = Model(cluster, consumers={}, queue_limit=1)
    model.put(*range(13))
    model.writer.close()
    archiver.finish()
    assert (list(opened().rare[:, 0]), cluster.steps()) == ([4, 10], [])


def test_archive_names_mistakes(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    model = Model(cluster)
    model.put(0)
    model.writer.close()
    Path("mine").mkdir()
    Path("mine/notes").touch()
    assert "neither empty nor an archive" in archive(cluster, to="mine").err
    assert "the same N" in archive(cluster, "--mean", 2, "--max", 3).err
    assert "need --mean" in archive(cluster, "--period-start", 1).err
    assert "part 0/2 has not started" in archive(cluster, "--part", "1/2", "--wait", 1).err
    assert "'tiem'" in archive(cluster, "--arrays", "tiem").err
    assert cluster.steps() == [0]
    mistyped = archive(cluster, "--arrays", "time,smal")
    assert mistyped.code == 1
    assert "no array 'smal'" in mistyped.text
    assert "'smal'" in mistyped.err
    assert "is the archive of stream 's' --arrays smal,time" in archive(cluster, "--mean", 2).err
    assert "is an archive" in cluster.sluice("export", "--to", "out").err
    log = Path("out/.sluice/log/steps.jsonl")
    log.write_text(log.read_text().replace('"step":0', '"step":1'))
    assert archive(cluster, "--arrays", "time,smal").code == 6
    assert list(opened().time) == [0]


def test_archive_has_few_files_and_is_compressed(lab: Lab) -> None:
    """Steps that come one at a time share chunks, which are not written again as they grow."""
    cluster = lab.up("--nodes", 3)
    model = Model(cluster, {f"v{n}": (512, 512) for n in range(4)}, queue_limit=1)
    archiver = Archiver(lab)
    model.put(*range(64))
    model.await_release()
    counts = Path(f"/proc/{archiver.parts[0].pid}/io").read_text().splitlines()
    io = dict(line.split(": ") for line in counts)
    model.writer.close()
    archiver.finish()
    sizes = [path.stat().st_size for path in Path("out").glob("v*/[0-9]*")]
    assert len(sizes) == 256 // 32
    assert sum(sizes) < 128 * MIB
    assert int(io["wchar"]) < 1.05 * sum(sizes)
    model.check()
