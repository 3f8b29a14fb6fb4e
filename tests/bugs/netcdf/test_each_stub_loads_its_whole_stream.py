"""Reading the stubs of many dated files."""

import sys
from pathlib import Path

from lab import KIB, MIB, SLUICE, Lab, expect, open_bug, run

OPENED = 100
READER = f"""
import netCDF4
memory = lambda: int(open("/proc/self/status").read().split("RssAnon:")[1].split()[0]) * 1024
before, files = memory(), []
for hour in range({OPENED}):
    files.append(netCDF4.Dataset(f"his_{{hour:05}}.nc"))
    assert not files[-1]["u"][0].any()
print(memory() - before)
"""


@open_bug("each_stub_loads_its_whole_stream")
def test_each_stub_loads_its_whole_stream(lab: Lab, trigger: bool) -> None:
    """A stub reads as its original file, whatever other files its stream has.

    A model writes dated files of one record each, as one stream. A reader opens the first hundred,
    as `cdo mergetime` and `open_mfdataset` do. Each should take the same whether the stream has 100
    records or 4,000, but takes memory and time for every record of the stream. After 20,000 files,
    `cdo mergetime` of 100 takes 1.1 GiB and 12 s of processor time. So merging a month of hourly
    files would take 8 GiB, and reading every file in turn takes the square of their number.

    Cause: bindings/netcdf/layer/place.cpp, Place::OutletFor, gives each file that is read an Outlet
    of its own, with all of the stream's notes. Departed::Of (departed.cpp) reads those again, loads
    the archive's log twice, and opens a dataset of all rows.

    Rule: a stub reads only its own records' notes and rows, or a process loads each stream once.
    """
    lab.up("--memory", "256MiB")
    run("cc", Path(__file__).with_name("dated.c"), "-o", "model", "-lnetcdf").must()
    Path("rules").write_text("[his_*.nc]\nstream = history\n")
    files = 4000 if trigger else OPENED
    layer = [SLUICE, "run", "--netcdf-rules", "rules", "--archive", "out", "--"]
    run(*layer, "./model", files, 64).must()
    taken = int(run(SLUICE, "run", "--netcdf", "--", sys.executable, "-c", READER).must().text)
    expect(taken < OPENED * MIB, f"each open stub takes {taken // OPENED // KIB} KiB")
