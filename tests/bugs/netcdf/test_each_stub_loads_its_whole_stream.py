"""Reading the stubs of many dated files."""

import sys
from pathlib import Path

from lab import KIB, MIB, SLUICE, Lab, expect, run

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


def test_each_stub_loads_its_whole_stream(lab: Lab, trigger: bool) -> None:
    """An open stub takes no memory for the other files of its stream.

    A reader opens the first hundred dated files, as `cdo mergetime` and `open_mfdataset` do.
    """
    lab.up("--memory", "256MiB")
    run("cc", Path(__file__).with_name("dated.c"), "-o", "model", "-lnetcdf").must()
    Path("rules").write_text("[his_*.nc]\nstream = history\n")
    files = 4000 if trigger else OPENED
    layer = [SLUICE, "run", "--netcdf-rules", "rules", "--archive", "out", "--"]
    run(*layer, "./model", files, 64).must()
    taken = int(run(SLUICE, "run", "--netcdf", "--", sys.executable, "-c", READER).must().text)
    expect(taken < OPENED * MIB, f"each open stub takes {taken // OPENED // KIB} KiB")
