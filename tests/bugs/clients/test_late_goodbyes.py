"""Commands whose cluster falls silent after their work is done, and before they let go of it."""

import fcntl
import os
import subprocess
import time
from pathlib import Path

import pytest

from lab import SLUICE, Lab, expect, wait_until


@pytest.mark.parametrize(
    ("words", "printed"), [(["next", "s"], b"0\n"), (["get", "s", 0, "-o", "-"], b"data")]
)
def test_goodbye_overruns_wait(lab: Lab, words: list[object], printed: bytes) -> None:
    """Once --wait has run out, a command does not spend seconds on giving up its pin."""
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"data")
    # A full pipe holds the command at its output, which it writes before its goodbye.
    outlet, inlet = os.pipe()
    filling = bytes(fcntl.fcntl(inlet, fcntl.F_GETPIPE_SZ))
    os.write(inlet, filling)
    wait = 5
    line = ["stdbuf", "-o0", SLUICE, *words, "--consumer", 0, "--wait", wait]
    command = lab.spawn(*line, stdout=inlet, stdin=subprocess.DEVNULL)
    os.close(inlet)
    blocked_in = Path(f"/proc/{command.pid}/wchan")
    wait_until(lambda: "pipe_write" in blocked_in.read_text(), "the command's output")
    cluster.pause(*cluster.running())
    time.sleep(wait)

    began = time.monotonic()
    with os.fdopen(outlet, "rb") as output:
        assert output.read() == filling + printed
    took = time.monotonic() - began
    assert command.wait() == 0
    expect(took < 3, f"it ended {took:.1f} s after its output")
