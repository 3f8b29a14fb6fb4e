"""Exports take few files, and little room."""

import zipfile
from pathlib import Path

import numpy as np
import pytest
import xarray
import zarr
from moves import DATA_LOST, INCOMPLETE, load, moved, save

import sluice
from lab import MIB, SLUICE, Lab, expect, run


def test_export_spends_four_inodes_an_array(lab: Lab) -> None:
    """Many small arrays can be exported with room for one file for every ten of them."""
    arrays, steps = 200, 10
    disk = lab.tmpfs("disk", f"256m,nr_inodes={arrays * steps // 10}")
    cluster = lab.up("--nodes", 3, "--memory", "128MiB")
    names = [f"v{n}" for n in range(arrays)]
    layout = sluice.Declaration(
        [sluice.Array(name, "float32", 50, dims="z") for name in names], consumers={"g": 1}
    )
    with cluster.connect().writer("s") as writer:
        for step in range(steps):
            writer.put(step, dict.fromkeys(names, np.full(50, step, np.float32)), layout)
    exported = cluster.sluice("export", "--to", disk / "saved")
    expect(exported.code == 0, exported)


def test_small_arrays_open_are_mended_and_come_back(lab: Lab) -> None:
    first = lab.up("--nodes", 3, "--memory", "256MiB")
    random = np.random.default_rng(0)
    fields = {f"v{n}": random.integers(0, 999, 1 + 50 * n * n).astype("f4") for n in range(60)}
    fields |= {f"wärme{n}": random.random(120_000) for n in range(30)}
    fields |= {"large": random.random(MIB), "holed": np.arange(3, dtype="int8")}
    arrays = [sluice.Array(n, f.dtype, f.size + (n == "holed")) for n, f in fields.items()]
    with first.connect().writer("s") as writer:
        pieces = [sluice.Piece(name, field, (0,)) for name, field in fields.items()]
        writer.put(0, pieces, sluice.Declaration(arrays, consumers={"g": 1}))
    helper = lab.spawn(SLUICE, "export", "--to", "saved", "--part", "1/2")
    assert "part 0 did" not in save(first, "--part", "0/2").must().text
    assert helper.wait() == 0

    with pytest.raises(zarr.errors.MetadataError, match="split into the stores"):
        xarray.open_dataset("saved", group="s/0", engine="zarr", consolidated=False)
    step = xarray.open_dataset("saved/s/0/large", engine="zarr", consolidated=False)
    zips = sorted(Path("saved/s/0").glob("small-*.zip"))
    assert (list(step), len(zips)) == (["large"], 2)
    for path in zips:
        assert zipfile.ZipFile(path).testzip() is None
        small = zarr.storage.ZipStore(path, mode="r")
        step.update(xarray.open_dataset(small, engine="zarr", consolidated=False))
    assert all(np.array_equal(step[name][: f.size], f) for name, f in fields.items())
    assert np.isnan(step.holed[3])

    second = lab.up("--nodes", 3, "--memory", "256MiB", name="second")
    sound = zips[1].read_bytes()
    middle = len(sound) // 2
    for damaged in b"", sound[:middle], sound[:middle] + bytes(999) + sound[middle + 999 :]:
        zips[1].write_bytes(damaged)
        refused = load(second)
        assert (refused.code, zips[1].name in refused.err) == (DATA_LOST, True)
    save(first).must()
    load(second).must()
    back = second.connect().reader("s", "g").next()
    assert all(np.array_equal(back[name][: f.size], f) for name, f in fields.items())


def test_export_is_compressed(lab: Lab) -> None:
    first = lab.up("--nodes", 3)
    data = b"land" * MIB
    first.put(0, data)
    assert moved(lab, first).gives(0, data)
    assert Path("saved/s/0/bytes/0").stat().st_size < len(data) // 100


def test_earlier_export_can_be_exported_again(lab: Lab) -> None:
    """Its steps keep their fingerprints, but are now saved in the present format."""
    run("tar", "-xf", Path(__file__).parents[1] / "upgrade/stores/0.3.0-export.tar.xz").must()
    cluster = lab.up("--memory", "128MiB", "--nodes", 4)
    assert load(cluster, "ocean").code == INCOMPLETE
    cluster.sluice("export", "--to", "again").must()
    before, after = (
        xarray.open_dataset(f"{folder}/ocean/1", engine="zarr", consolidated=False)
        for folder in ("saved", "again")
    )
    assert list(before)
    assert before.identical(after)
