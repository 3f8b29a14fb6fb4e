"""A model crashes, and the archive of one of its files is holding steps on purpose.

With `--archive-options '--arrays w'`, an archive holds its steps until one has had `w`. The model
is killed before that, or has a second file without it. `sluice run` should exit with the model's
code, and say what is not archived. It never exits and says nothing, so the job idles until its time
limit and no restart is tried. `--archive-options '--group daily'` does the same after every
failure.

Cause: after a failure `Attendant::AwaitArchive` (apps/run_netcdf.cpp) waits, without a limit, until
the group `archive` has released every complete step.

Rule: wait only while the archive makes progress, and for at most `--wait`. Ask for the group that
it has.
"""

import pytest

from lab import Lab, eventually, expect, open_bug
from lab.netcdf_models import ARCHIVE, command_of


@open_bug("failed_launch_waits_for_ever_for_its_archive")
@pytest.mark.parametrize("words", ["--arrays w", "--group daily"])
def test_failed_launch_waits_for_ever_for_its_archive(lab: Lab, trigger: bool, words: str) -> None:
    lab.up("--nodes", 3)
    options = (*ARCHIVE, "--wait", "5s", "--archive-options", words if trigger else "--arrays u")
    job = lab.spawn(*command_of("leg([1, 2, 3]); crash()", *options))
    expect(
        eventually(lambda: job.poll() is not None, 30), "the launch goes on after its model's death"
    )
    assert job.returncode == 137
