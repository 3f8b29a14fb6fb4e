"""A model that never syncs is killed, and its next leg has a new cluster.

All three records were complete, had travelled, and are in the archive. The next job creates its
file with later times, and should go on at step 3. It goes on at step 2. Without `--replace` the
archive then refuses the whole leg, and advises that option. With it, as here, the archived record
of time 3 is taken out of the store, though no job went back over it, and `sluice run` exits with 0.

Cause: a note is marked as saved only by a sync or by the next record, not when its put succeeds,
and `Notes::Reconcile` (bindings/netcdf/layer/notes.cpp) drops such a note if the cluster lacks the
step, as every new cluster does. `Attendant::Finish` knew better, but leaves no word.

Rule: a cluster's silence about a step says something only if it is the cluster that the note names.
In another, keep the step's number, or ask the archive. `sluice run` could also settle the notes at
its end.
"""

from pathlib import Path

from lab import Lab, expect, open_bug, wait_until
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


@open_bug("next_job_takes_the_last_records_step")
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
