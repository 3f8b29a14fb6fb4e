"""A model that writes a dated file for each record costs no grid and no process for each."""

from lab import Lab, expect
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


def test_dated_files_are_never_let_go(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    ended = launch(MODEL, *ARCHIVE, rules="" if trigger else "stream = his").must()
    grown, archives = map(int, ended.text.split())
    expect(grown < 40 and archives < 15, f"25 files cost {grown} MiB, and {archives} archives run")
