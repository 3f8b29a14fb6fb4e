"""A matching real file that a restart appends to, in a folder that is a link.

The run's `output` is a link to a scratch disk, and has a real file from before the job used Sluice.
The model appends to that, and creates another. The appended record reaches no consumer and no
archive. That should be reported, and fail the launch, as it does if `output` is a plain folder.
Instead nothing is said, and `sluice run` exits with 0. The same goes for `../output`, a hidden
folder, and a real file that takes a stub's place during the launch.

Cause: `Place::Of` (bindings/netcdf/layer/place.cpp) sees the file opened for writing, and that a
rule matches, but tells nobody. Only `Escapes` (apps/run_report.cpp) looks, and only below the
launch's folder.

Rule: the layer reports every matching file that it lets through for writing.
"""

import os
from pathlib import Path

from lab import Lab, expect, open_bug, run
from lab.netcdf_models import launch, model

RESTART = """
with reopen("output/his_avg.nc") as file:
    write(file, 2, 3)
leg([3], "output/his_0002.nc")
"""


@open_bug("real_file_in_linked_folder_goes_unreported")
def test_real_file_in_linked_folder_goes_unreported(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    Path("scratch").mkdir()
    Path("run").mkdir()
    os.chdir("run")
    if trigger:
        Path("output").symlink_to("../scratch")
    else:
        Path("output").mkdir()
    run(*model("leg([1, 2], 'output/his_avg.nc')"), quiet=True).must()
    ended = launch(RESTART)
    expect(ended.code != 0 and "his_avg.nc' is a real file" in ended.err, ended)
