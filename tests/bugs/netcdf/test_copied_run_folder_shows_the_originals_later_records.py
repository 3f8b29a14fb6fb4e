"""A stub reads as its original file.

A run's whole folder, with the stub, `.sluice-netcdf` and the archive, is copied to keep it as the
control. The model is then run again in the old folder from record 5, with other values. The copy's
stub now gives the second run's records 5 to 9, with no error, though the copy's own archive and
notes have the first run's. So the difference of experiment and control is 0. A real file would have
kept its values. The right answer is the first run's values, or an error.

Cause: `Place::Of` in bindings/netcdf/layer/place.cpp refuses a copied stub only for writing. For
reading it follows the absolute paths inside it (`path`, `notes_folder`, `archive`) to the
original's present notes and archive, and `Stub::id` stays the same when records are overwritten.

Rule: a stub that is not at its own path reads by the notes and archive that lie beside it, or is
refused unless its records are still those that it stood for when it was copied.
"""

import contextlib
from pathlib import Path

from lab import Lab, expect, open_bug, shell
from lab.dated_models import leg, read_after_the_job


@open_bug("copied_run_folder_shows_the_originals_later_records")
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
