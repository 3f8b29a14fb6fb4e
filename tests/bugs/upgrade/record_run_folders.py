"""Makes run folders with stubs, notes and archives. Run it only with a release's own programs:

SLUICE_BUILD=RELEASE/build tests/bugs/run.sh tests/bugs/upgrade/record_run_folders.py

| Folder | What it has                                                                  |
|--------|------------------------------------------------------------------------------|
| single | The times 1, 2, 30, 40. A restart has overwritten the last two               |
| killed | The times 1, 2, 3 of a model that never synced, and half a record in memory  |
| dated  | Two files of one stream, each from a cluster of its own                      |
| kept   | A real file with the times 1, 2                                              |
| tiles  | Two tiles with the times 1, 2                                                |
| shared | A file of two ranks with the times 0, 1, 2, and a fixed variable             |
"""

import shutil

from record_stores import RELEASE
from run_folders import ARCHIVE, DATED, RUNS, enter, shared, tiles
from stored_clusters import STORES, move_in

from lab import Lab, run
from lab.netcdf_models import firsts, in_archive, launch

KILLED = """
import time
file = create()
for record in range(3):
    write(file, record, record + 1)
write(file, 3, 4, "u")
while not os.path.exists("out/his.zarr/step/.zarray") or "[3]" not in "".join(
    open("out/his.zarr/step/.zarray").read().split()
):
    time.sleep(0.05)
crash()
"""


def test_record(lab: Lab) -> None:
    move_in(lab)
    lab.up("--nodes", 3, name="first")
    enter("single")
    launch("leg([1, 2, 3])", *ARCHIVE).must()
    launch("with reopen() as file: write(file, 2, 30); write(file, 3, 40)", *ARCHIVE).must()
    enter("killed")
    assert launch(KILLED, *ARCHIVE).code == 137
    assert firsts(in_archive()) == [1, 2, 3]
    enter("kept")
    launch("leg([1, 2])", *ARCHIVE, "--keep-files").must()
    enter("tiles")
    tiles({0: 1, 1: 2}, creates=True).must()
    enter("shared")
    shared(0, 3).must()
    enter("dated")
    launch("leg([1, 2], 'his1.nc')", *ARCHIVE, rules=DATED).must()
    lab.up("--nodes", 3, name="second")
    launch("leg([3, 4], 'his2.nc')", *ARCHIVE, rules=DATED).must()

    for temporary in RUNS.glob("shared/tmp*"):
        shutil.rmtree(temporary)
    options = ["--exclude=archive.log", "--owner=0", "--group=0", "--numeric-owner", "-C", "/"]
    run("tar", "-cJf", STORES / f"{RELEASE}-runs.tar.xz", *options, RUNS.relative_to("/")).must()
