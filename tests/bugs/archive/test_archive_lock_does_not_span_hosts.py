"""An archive that has lost its file server for a while keeps one on another host out."""

import signal
import subprocess
from pathlib import Path

import numpy as np

from lab import PATIENCE, SLUICE, Lab, declaration, expect, filled, wait_until
from lab.archives import opened

SIZE, STEPS = 1000, 6


def mount_on(lab: Lab, host: str) -> "subprocess.Popen[bytes]":
    Path(host).mkdir()
    fresh = "attr_timeout=0,entry_timeout=0,negative_timeout=0"
    options = ["-f", "--multithreaded", "--enable-lock-forwarding", "-o", fresh]
    client = lab.spawn("bindfs", *options, "server", host)
    wait_until(Path(host).is_mount, "the mount")
    return client


def waits_for_files(pid: int) -> bool:
    places = [task.read_text() for task in Path(f"/proc/{pid}/task").glob("*/wchan")]
    return any("request_wait" in place or "fuse" in place for place in places)


def test_archive_lock_does_not_span_hosts(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    Path("server").mkdir()
    files_of_one = mount_on(lab, "one")
    mount_on(lab, "two")
    writer = cluster.connect().writer("s")

    def put(*steps: int) -> None:
        for step in steps:
            writer.put(step, filled(SIZE, step + 1), declaration(SIZE, consumers={"archive": 1}))

    first = lab.spawn(SLUICE, "archive", "s", "--to", "one/out")
    put(0, 1)
    wait_until(lambda: not cluster.steps(), "the first archive to release its steps")
    files_of_one.send_signal(signal.SIGSTOP)
    put(2)
    wait_until(lambda: waits_for_files(first.pid), "the first archive to stall")
    put(*range(3, STEPS))
    writer.close()
    if trigger:
        cluster.sluice("archive", "s", "--to", "two/out", "--wait", 5)  # It may refuse.
    files_of_one.send_signal(signal.SIGCONT)
    first.wait(PATIENCE)

    cluster.sluice("archive", "s", "--to", "two/out")
    store = opened("server/out")
    kept = [
        int(step)
        for step in store.step.values
        if np.array_equal(store["a"].sel(step=step), filled(SIZE, int(step) + 1)["a"])
    ]
    expect(
        kept == list(range(STEPS)),
        f"of {STEPS} steps the store has {kept}, and the cluster {cluster.steps()}. "
        f"The first archive exited with {first.returncode}",
    )
