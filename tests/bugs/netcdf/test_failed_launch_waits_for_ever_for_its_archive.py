"""A launch whose model has crashed ends, though its archive holds steps or has another group."""

import pytest

from lab import Lab, eventually, expect
from lab.netcdf_models import ARCHIVE, command_of


@pytest.mark.parametrize("words", ["--arrays w", "--group daily"])
def test_failed_launch_waits_for_ever_for_its_archive(lab: Lab, trigger: bool, words: str) -> None:
    lab.up("--nodes", 3)
    options = (*ARCHIVE, "--wait", "5s", "--archive-options", words if trigger else "--arrays u")
    job = lab.spawn(*command_of("leg([1, 2, 3]); crash()", *options))
    expect(
        eventually(lambda: job.poll() is not None, 30), "the launch goes on after its model's death"
    )
    assert job.returncode == 137
