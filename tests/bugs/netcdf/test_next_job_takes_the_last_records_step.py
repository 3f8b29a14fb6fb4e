"""A record that was archived keeps its step, though its model never synced and was killed.

The next job has a new cluster, and creates its file with later times. Even with `--replace`, no
archived record goes.
"""

from pathlib import Path

from lab import Lab, expect, wait_until
from lab.netcdf_models import ARCHIVE, command_of, firsts, in_archive, launch

MODEL = """
import time
file = create()
for record in range(3):
    write(file, record, record + 1)
{}
while not os.path.exists("time is up"):
    time.sleep(0.05)
crash()
"""


def test_next_job_takes_the_last_records_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    job = lab.spawn(*command_of(MODEL.format("" if trigger else "file.sync()"), *ARCHIVE))
    cluster.await_status(lambda now: [each["freed_steps"] for each in now["streams"]] == [3])
    Path("time is up").touch()
    wait_until(lambda: job.poll() is not None, "the launch to end")
    assert firsts(in_archive()) == [1, 2, 3]

    lab.up("--nodes", 3, name="next")
    ended = launch("leg([4, 5])", *ARCHIVE, "--archive-options", "--replace")
    got = firsts(in_archive())
    expect(got == [1, 2, 3, 4, 5], f"the launch gave {ended.code}, and the archive has {got}")
