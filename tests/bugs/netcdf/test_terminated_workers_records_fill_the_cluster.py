"""A script that runs one pool after another never waits for room that its archive could free."""

import pytest

from lab import Lab, expect
from lab.netcdf_models import ARCHIVE, in_archive, launch

SCRIPT = """
import multiprocessing
def member(number):
    with netCDF4.Dataset(f"his{number}.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.createDimension("time", None)
        file.createDimension("x", 2_000_000)
        file.createVariable("time", "f8", "time").units = "hours since 2000-01-01"
        file.createVariable("u", "f4", ("time", "x"))
        file.createVariable("v", "f4", ("time", "x"))
        write(file, 0, 1)
        write(file, 1, 2, NAMES)
for number in range(7):
    with multiprocessing.Pool(1) as pool:
        pool.map(member, [number])
"""


@pytest.mark.parametrize("flash", ["0", "1GiB"])
def test_terminated_workers_records_fill_the_cluster(lab: Lab, trigger: bool, flash: str) -> None:
    lab.up("--nodes", 3, "--flash", flash)
    program = f"NAMES = {'u' if trigger else 'uv'!r}" + SCRIPT
    ended = launch(program, *ARCHIVE, "--wait", "20s", pattern="his*.nc")
    expect(ended.code == 0, ended.err)
    assert in_archive(store="out/his0.zarr")[:, 0].tolist() == [1, 2]
