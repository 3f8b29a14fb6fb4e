"""A folder has one writer, even if its file system has no locks, so released steps stay in it."""

import os
import signal
from pathlib import Path

import pytest

from lab import PATIENCE, SLUICE, Lab, expect, wait_until
from lab.archives import start_archive, steps_in
from lab.models import put


@pytest.mark.parametrize("stream", ["s", "another"])
def test_archive_of_other_group_erases_rows(lab: Lab, trigger: bool, stream: str) -> None:
    """The daily means are sent to the same folder by mistake, from a host that is slow to start.

    Trigger: that host does not see the first one's lock, as on Lustre with `localflock`.
    """
    cluster = lab.up()
    start_archive(lab)
    wait_until(Path("out/.zmetadata").exists, "the first archive to start")

    faults = ["-e", "inject=mkdir:signal=STOP:when=1"]
    if trigger:
        faults += ["-e", "inject=flock:error=ENOSYS"]
    trace = ["strace", "-o", "trace", "-e", "trace=flock,mkdir", *faults]
    daily = ["archive", stream, "--to", "out", "--group", "daily", "--mean", 24, "--wait", 3]
    second = lab.spawn(*trace, SLUICE, *daily, start_new_session=True)
    wait_until(Path("trace").exists, "the second archive to start")
    wait_until(lambda: second.poll() is not None or "stopped" in Path("trace").read_text(), "it")

    model = cluster.connect().writer("s")
    put(model, *range(4))
    wait_until(lambda: steps_in() == [0, 1, 2, 3], "the first archive to save its steps")

    def is_released() -> bool:
        steps = cluster.status()["buffers"]
        return all(each["group"] != "archive" for step in steps for each in step["lagging"])

    wait_until(is_released, "the first archive to release its steps")
    if second.poll() is None:
        os.killpg(second.pid, signal.SIGCONT)
    assert second.wait(PATIENCE) == (1 if trigger and stream == "another" else 75)

    kept = steps_in()
    expect(kept == [0, 1, 2, 3], f"steps 0 to 3 were archived and freed, and the store has {kept}")
