"""xarray decodes a scaled float16 array alike in its step, its export and its archive.

Where NaN is an array's only mark, xarray scales it in its own type.
"""

from typing import Any

import numpy as np
import pytest

import sluice
from lab import BUILD, Cluster, Lab, expect, program_of, run
from lab.archives import archive, opened

# Both have a current xarray.
WITH_ZARR, WITH_SLUICE = BUILD / "deps/zarr3/bin/python", BUILD / "deps/torch/bin/python"
SHOW = "import sys, xarray; print(xarray.open_zarr(sys.argv[1])['a'].values.ravel()[0].item())"
CASES: dict[str, tuple[dict[str, Any], float]] = {
    "offset": ({"add_offset": 256.0}, 256 + 1 / 64),
    "scale": ({"scale_factor": 2.0**30}, 2.0**24),
    "marked": (
        {"add_offset": 256.0, "_FillValue": np.nan, "missing_value": [np.nan]},
        256 + 1 / 64,
    ),
}


def put(cluster: Cluster, step: int, values: dict[str, Any], *arrays: sluice.Array) -> None:
    layout = sluice.Declaration(arrays, consumers={"archive": 1, "unread": 1})
    with cluster.connect().writer("s") as model:
        model.put(step, values, layout)


@pytest.mark.parametrize("case", CASES)
def test_xarray_rounds_scaled_halves(lab: Lab, trigger: bool, case: str) -> None:
    dtype, (attrs, meant) = "float16" if trigger else "float32", CASES[case]
    cluster = lab.up()
    array = sluice.Array("a", dtype, 2, fill=0, attrs=attrs)
    put(cluster, 0, {"a": np.array([1 / 64], dtype)}, array)
    archive(cluster, "--group", "archive").must()
    cluster.sluice("export", "--to", "saved").must()
    shown = {store: run(WITH_ZARR, "-c", SHOW, store).must().text for store in ("out", "saved/s/0")}
    live = f"sluice.connect({str(cluster.file)!r}).observer('s').open(0).to_xarray()['a']"
    shown["live"] = (
        run(WITH_SLUICE, "-c", f"import sluice; print({live}.values[0].item())").must().text
    )
    expect(all(float(each) == meant for each in shown.values()), f"{shown}, not {meant}")


def test_every_scaled_half_survives_an_export(lab: Lab) -> None:
    every = np.arange(2**16, dtype=np.uint16).view(np.float16)
    array = sluice.Array("a", "float16", every.size + 1, attrs={"add_offset": 1.0})
    cluster = lab.up()
    put(cluster, 0, {"a": every}, array)
    cluster.sluice("export", "--to", "saved").must()
    later = lab.up()
    later.sluice("import", "--from", "saved").must()
    back = later.connect().observer("s").open(0)["a"]
    assert back[: every.size].tobytes() == every.tobytes()
    assert len(back.holes()) == 1


def test_scaled_halves_of_0_4_0_go_on(lab: Lab) -> None:
    arrays = [
        sluice.Array(name, "float16", 2, dims="x", attrs={"add_offset": 8.0}) for name in "ax"
    ]
    values = {"a": np.array([1], "float16"), "x": np.array([2, 3], "float16")}
    before = lab.up(name="old", program=program_of("0.4.0"))
    before.call(lambda old: put(old, 0, values, *arrays))
    before.sluice("export", "--to", "saved").must()
    before.sluice("archive", "s", "--to", "out", "--group", "archive").must()

    cluster = lab.up()
    cluster.sluice("import", "--from", "saved").must()
    assert cluster.connect().observer("s").open(0)["a"][:1].tolist() == [1]
    cluster = lab.up()
    put(cluster, 1, values, *arrays)
    archive(cluster, "--group", "archive").must()
    np.testing.assert_array_equal(opened().a, [[9, np.nan]] * 2)
    np.testing.assert_array_equal(opened().x, [10, 11])
