"""In a next job with no import, an archive that starts a little after the model keeps steps that
the restart has replaced, and its mean mixes two attempts.

Trigger: a job loses its allocation. The next restarts from a checkpoint before the folder's last
step, and runs the archive with --replace, as docs/archive.md says. The archive comes up after the
analysis has freed the first repeated steps, as when `srun` starts them together. It replaces only
from the first step that it gets, so the old run's steps before that stay. `step_count` is full,
nothing is said, and it exits with 0. If it starts later than the folder's last step, it needs no
--replace and keeps them all.
Cause: `LeadingPart` in src/archive/series/follow.cpp (MakePlaceFor) looks only at the step in hand.
The stream's record, which the archive has read, shows the rewind and the freed steps of the same
numbers, but a group that subscribes later is told of no rewind.
"""

import numpy as np

import sluice
from lab import SLUICE, Lab, LocalCluster, expect, open_bug, wait_until
from lab.archives import opened

LAYOUT = sluice.Declaration([sluice.Array("sst", "float32", (4,))], consumers={"analysis": 1})
ARCHIVE = ["archive", "ocean", "--to", "days", "--mean", 24]


def model(cluster: LocalCluster, hours: range, value: float) -> sluice.Writer:
    """The analysis keeps up with it."""
    client = cluster.connect()
    writer, analysis = client.writer("ocean"), client.reader("ocean", "analysis")
    for hour in hours:
        writer.put(hour, {"sst": np.full(4, value, "float32")}, LAYOUT)
        analysis.next().release()
    return writer


@open_bug("late_archive_keeps_discarded_steps", "replace_mixes_two_jobs_in_one_mean")
def test_late_archive_keeps_discarded_steps(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="job-1")
    first.sluice("subscribe", "ocean", "archive").must()
    archive = lab.spawn(SLUICE, *ARCHIVE)
    model(first, range(12), 10).detach()  # Here is its checkpoint.
    model(first, range(12, 20), 1000).detach()  # It blows up.
    wait_until(lambda: not first.steps("ocean"), "the archive to catch up")
    archive.kill()
    archive.wait()

    second = lab.up(name="job-2")
    second.sluice("rewind", "ocean", 12).must()
    if trigger:
        model(second, range(12, 14), 10).detach()
    second.sluice(
        "subscribe", "ocean", "archive", "--from-oldest"
    ).must()  # As the archive does when it starts.
    model(second, range(14 if trigger else 12, 24), 10).close()
    code = second.sluice(*ARCHIVE, "--replace").code

    assert trigger or code == 0
    days = opened("days") if code == 0 else None
    expect(
        days is None or days.sst.values.tolist() == [[10] * 4],
        f"it exited with 0, and a day of 10 degrees has the mean {days and days.sst.values[:, 0]} "
        f"over {days and days.step_count.values} hours",
    )
