"""A stub's records come from its own launch's archive, whichever folder later jobs have."""

import sys
from pathlib import Path

from lab import SLUICE, Lab, expect, run
from lab.dated_models import NETCDF_MODEL, leg, read_after_the_job


def test_stub_is_refused_once_next_leg_has_another_archive(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3, name="first")
    leg(0, 3, 1, "--archive", "out1").must()
    Path("his.nc").rename("first.nc")
    assert read_after_the_job("first.nc") == [1, 2, 3]

    lab.up("--nodes", 3, name="second")
    later = NETCDF_MODEL.replace('["time"][record] = record', '["time"][record] = record + 3')
    launch = [SLUICE, "run", "--netcdf", "his.nc", "--archive", "out2" if trigger else "out1"]
    run(*launch, "--", sys.executable, "-c", later, 0, 2, 4).must()
    assert read_after_the_job("his.nc") == [4, 5]
    got = read_after_the_job("first.nc")
    expect(got == [1, 2, 3], f"the first job's stub gives {got}")
