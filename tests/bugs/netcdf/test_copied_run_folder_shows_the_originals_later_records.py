"""The stub in a copy of a run's folder keeps its values when the original is run again."""

import contextlib
from pathlib import Path

from lab import Lab, expect, shell
from lab.dated_models import leg, read_after_the_job


def test_copied_run_folder_shows_the_originals_later_records(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    Path("run").mkdir()
    with contextlib.chdir("run"):
        leg(0, 10, 0, "--archive", "out").must()
    shell("cp -a run control")
    if trigger:
        with contextlib.chdir("run"):
            leg(5, 10, 100, "--archive", "out").must()

    wanted = list(range(10))
    assert read_after_the_job("control/out/his.zarr") == wanted
    got = read_after_the_job("control/his.nc")
    assert trigger or got is not None
    expect(got in (wanted, None), f"the copy's stub gives {got}, and was copied with {wanted}")
