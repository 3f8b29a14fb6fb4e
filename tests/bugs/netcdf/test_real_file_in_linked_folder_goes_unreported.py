"""A matching real file that a restart appends to fails the launch, wherever it lies."""

import os
from pathlib import Path

from lab import Lab, expect, run
from lab.netcdf_models import launch, model

RESTART = """
with reopen("output/his_avg.nc") as file:
    write(file, 2, 3)
leg([3], "output/his_0002.nc")
"""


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
