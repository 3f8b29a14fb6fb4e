"""A next job does not go on behind records that its archive never got.

The last job was killed while its archive was behind, and its cluster ended with it. That is the
manual's Slurm job at its time limit.
"""

import os
import signal
from pathlib import Path

from lab import Lab, await_exit, expect, wait_until
from lab.netcdf_models import ARCHIVE, command_of, firsts, in_archive, launch

MODEL = """
import time
file = create()
for record in range(5):
    while record == 3 and not os.path.exists("go on"):
        time.sleep(0.05)
    write(file, record, record + 1)
    file.sync()
open("checkpoint", "w").close()
time.sleep(600)
"""
RESTART = "with reopen() as file: write(file, 5, 6); write(file, 6, 7)"


def test_next_job_goes_on_behind_unarchived_records(lab: Lab, trigger: bool) -> None:
    def await_archived(steps: int) -> None:
        cluster.await_status(
            lambda now: [each["freed_steps"] for each in now["streams"]] == [steps]
        )

    cluster = lab.up("--nodes", 3)
    job = lab.spawn(*command_of(MODEL, *ARCHIVE))
    await_archived(3)
    model, archive = map(int, Path(f"/proc/{job.pid}/task/{job.pid}/children").read_text().split())
    if trigger:
        os.kill(archive, signal.SIGSTOP)  # As if its disk were slow.
    Path("go on").touch()
    wait_until(Path("checkpoint").exists, "the model's last sync")
    if not trigger:
        await_archived(5)
    for pid in archive, job.pid, model:
        os.kill(pid, signal.SIGKILL)
    await_exit([archive, model])
    cluster.sluice("down", "--dir", cluster.folder, "--discard").must()

    lab.up("--nodes", 3, name="next")
    ended = launch(RESTART, *ARCHIVE)
    got = firsts(in_archive())
    expect(
        got == [1, 2, 3, 4, 5, 6, 7] or (trigger and ended.code != 0),
        f"the archive has {got}, and the launch gave {ended}",
    )
