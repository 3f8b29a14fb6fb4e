"""Commands whose messages cannot be written, as to a job's log on a full disk."""

import subprocess
from pathlib import Path

import pytest

from lab import SLUICE, Lab, expect


@pytest.mark.parametrize("log", ["/dev/full", "/dev/null"])
def test_full_stderr_aborts_command(lab: Lab, log: str) -> None:
    """The exit code still says what happened."""
    lab.up().put(0, b"kept")
    commands = ["next t --consumer 0 --wait 1", "get s latest --observe -o out"]
    with Path(log).open("wb") as errors:
        codes = [subprocess.call([SLUICE, *words.split()], stderr=errors) for words in commands]
    expect(codes == [75, 0], codes)
