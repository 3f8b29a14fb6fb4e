"""When --replace takes back a folder's first step, the folder forgets where its periods begin, and
every later day runs from noon to noon.

Trigger: an archive of means joins a running model at a checkpoint in mid-period. The job is lost
before the next checkpoint, and the next job goes on with no import and with --replace. The counts
are full and the exit code is 0. A random chain of jobs also met it with an archive that was there
from step 0, after a rewind into the first period had found no restart point.
Cause: src/archive/series/store.cpp (Begin) works `period_start` out again whenever the log is
empty, and the new cluster's stream begins at the checkpoint.
"""

from lab import Lab, expect, open_bug
from lab.archives import archive_until_idle, opened
from lab.models import hours

DAYS = ["--to", "days", "--mean", 24]


@open_bug("replace_of_first_step_shifts_periods", "next_job_shifts_every_period")
def test_replace_of_first_step_shifts_periods(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="job-1")
    hours(first, range(12), consumers={"analysis": 1}).detach()
    first.sluice("retire", "ocean", "--group", "analysis").must()  # The morning has been read.
    hours(first, range(12, 20)).detach()
    archive_until_idle(lab, first, *DAYS)

    second = lab.up(name="job-2")
    hours(second, range(12 if trigger else 13, 72)).close()
    second.sluice("archive", "ocean", *DAYS, "--replace", quiet=True).must()

    days = opened("days")
    expect(
        days.step.values.tolist() == [12, 24, 48],
        f"the days begin at {days.step.values}, and have the means {days.sst.values[:, 0]}",
    )
