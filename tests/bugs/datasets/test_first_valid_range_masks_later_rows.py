"""CDO reads a stream or a converted archive as it would the model's own files.

The first day's field has `valid_range` 0 to 10, and the second's 0 to 1000, as when a next leg
widens it, or each dated file states its own. The second day's values are 500. The stream's view and
the second day's converted file both carry the first day's range, so CDO and netCDF4-python take all
of that day for missing, with no error. The archive's own means take the same values for data.

Cause: `ChangeOf` in src/dataset/roles.cpp compares only `kDecodingAttributes`, which lack
`valid_range`, `valid_min` and `valid_max`, though readers mask by them. So the step fits, and is
shown under the first step's attributes. `Planner::ColumnOf` in src/convert/layout.cpp drops only
`actual_range`.

Rule: an attribute by which readers mask is shown only for the rows that have it. If it changes, the
step does not fit, or the attribute is dropped and each step's own is applied to its values.
"""

import numpy as np

import sluice
from lab import SLUICE, Lab, expect, open_bug, run
from lab.archives import archive
from lab.dated_models import TIME
from lab.netcdf_files import convert


@open_bug("first_valid_range_masks_later_rows")
def test_first_valid_range_masks_later_rows(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as model:
        for day, (most, value) in enumerate([(10 if trigger else 1000, 5), (1000, 500)]):
            attrs = {"valid_range": np.array([0, most], "float32"), "_FillValue": np.float32(-1)}
            field = sluice.Array("a", "float32", (2,), dims=("x",), attrs=attrs)
            values = {"time": np.array(24.0 * day), "a": np.full(2, value, "float32")}
            model.put(day, values, sluice.Declaration([TIME, field]))

    second_day = ["cdo", "-s", "outputf,%g", "-selday,2"]
    reads = [run(SLUICE, "run", "--netcdf", "--", *second_day, "sluice:s")]
    if archive(cluster).code == 0 and convert("--per", "day").code == 0:
        reads.append(run(*second_day, "out_2000-01-02.nc"))
    got = [read.text.split() for read in reads if read.code == 0]
    assert trigger or len(got) == 2
    expect(all(each == ["500"] * 2 for each in got), f"CDO reads {got} for values of 500")
