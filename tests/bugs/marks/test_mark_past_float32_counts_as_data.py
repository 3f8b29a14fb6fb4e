"""A declared mark that float32 cannot hold is stored as 3.4e38, which statistics, xarray and an
archive's means then take for data.

Trigger: no fault. A model's doubles go to a convertible float32 array, and its `_FillValue` or
`missing_value` is beyond float32, as Fortran's huge(1d0) or the usual -1.8e308 of rasters is. The
error for a value that is too large tells the user to declare just that. A mark too small for
float32 (1e-60) does the same. So does bfloat16 in xarray, though not in statistics. float16 is
right.
Cause: a put stores such a mark as the nearest finite float32 that is not 0 (`Conversion` in
src/packing/conversion.cpp), but three readers work the stored mark out again, and drop one that
does not fit: src/summary/total.cpp (AsMark), bindings/python/sluice/_missing.py (_as_float32) and
src/archive/storage.cpp (MarkAsHeld).
"""

import numpy as np

import sluice
from lab import Lab, error_of, expect, open_bug
from lab.archives import opened


@open_bug("mark_past_float32_counts_as_data")
def test_mark_past_float32_counts_as_data(lab: Lab, trigger: bool) -> None:
    land = -np.finfo(np.float64).max if trigger else -1e20
    cluster = lab.up()
    client = cluster.connect()

    def put() -> None:
        sst = sluice.Array(
            "sst", "float32", 4, dims="x", convertible=True, attrs={"_FillValue": land}
        )
        layout = sluice.Declaration([sst], consumers={"g": 1, "means": 1})
        with client.writer("s") as writer:
            for step in range(2):
                writer.put(step, {"sst": np.array([10, 20, land, 30])}, layout)

    if refusal := error_of(put):
        assert trigger
        assert isinstance(refusal, sluice.errors.InvalidArgumentError)
        return
    step = client.reader("s", "g").open(0)
    assert step["sst"].read(out=np.empty(4))[2] == land, "it is not a mark"
    cluster.sluice(
        "archive", "s", "--to", lab.folder / "means", "--group", "means", "--mean", 2
    ).must()

    found = step["sst"].statistics()
    means = {
        "statistics": found.mean,
        "to_xarray": float(step.to_xarray()["sst"].mean()),
        "archive": float(opened(lab.folder / "means")["sst"].mean()),
    }
    expect(
        found.count == 3 and set(means.values()) == {20}, f"land counts as sea: {found}, {means}"
    )
