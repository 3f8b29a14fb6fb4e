"""A folder's periods stay where they are, though all its steps are taken back."""

from lab import Lab, expect
from lab.archives import archive_until_idle, opened
from lab.models import hours

DAYS = ["--to", "days", "--mean", 24]


def test_replace_of_first_step_shifts_periods(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="job-1")
    hours(first, range(12), consumers={"analysis": 1}).detach()
    first.sluice("retire", "ocean", "--group", "analysis").must()  # The morning has been read.
    hours(first, range(12, 20)).detach()
    archive_until_idle(lab, first, *DAYS)

    second = lab.up(name="job-2")
    hours(second, range(12 if trigger else 13, 72)).close()
    second.sluice(
        "archive", "ocean", *DAYS, "--replace", "--accept-missed-before", 12, quiet=True
    ).must()

    days = opened("days")
    expect(
        days.step.values.tolist() == [12, 24, 48],
        f"the days begin at {days.step.values}, and have the means {days.sst.values[:, 0]}",
    )
