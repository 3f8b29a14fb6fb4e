"""A model that writes a new dated file for each record, with no rule.

A rank that writes record by record should hold two. This one grows by each closed file's fixed
variables, here 4 MiB, until it exits. And `sluice run` keeps an archive's process running for each
closed file, with about ten threads and 17 MB. So a month of hourly files costs 3 GB in the rank and
12 GB beside it.

Cause: `Process::OutletFor` (bindings/netcdf/layer/process.cpp) keeps every writer, with its copy of
the fixed arrays, and `Attendant` (apps/run_netcdf.cpp) every archive, until the command has ended.

Rule: keep only the last few closed files' writers and archives. Both can be started again on
demand.
"""

from lab import Lab, expect, open_bug
from lab.netcdf_models import ARCHIVE, launch

MODEL = """
def megabytes():
    return int(open("/proc/self/statm").read().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20
grid = np.random.rand(1 << 20)
for time in range(30):
    with create(f"his_{time:03}.nc") as file:
        file.createDimension("cells", grid.size)
        file.createVariable("h", "f4", "cells")[:] = grid
        write(file, 0, time)
    if time == 4:
        early = megabytes()
parent = os.getppid()
print(megabytes() - early, len(open(f"/proc/{parent}/task/{parent}/children").read().split()) - 1)
"""


@open_bug("dated_files_are_never_let_go")
def test_dated_files_are_never_let_go(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    ended = launch(MODEL, *ARCHIVE, rules="" if trigger else "stream = his").must()
    grown, archives = map(int, ended.text.split())
    expect(grown < 40 and archives < 15, f"25 files cost {grown} MiB, and {archives} archives run")
