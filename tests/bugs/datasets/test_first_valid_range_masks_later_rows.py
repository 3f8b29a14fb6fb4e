"""CDO masks each row of a stream or of a converted archive by that row's own valid range."""

import numpy as np

import sluice
from lab import SLUICE, Lab, expect, run
from lab.archives import archive
from lab.dated_models import TIME
from lab.netcdf_files import convert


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
