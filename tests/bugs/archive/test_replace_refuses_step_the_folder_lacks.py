"""`--replace` accepts a restart at a step that the folder lacks."""

from lab import Lab, expect
from lab.archives import archive_until_idle, opened
from lab.models import hours


def test_replace_refuses_step_the_folder_lacks(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="job-1")
    hours(first, range(8)).detach()  # Its checkpoint is after step 3.
    if trigger:
        first.sluice("abort", "ocean", 4).must()
    archive_until_idle(lab, first, "--to", "hours")

    second = lab.up(name="job-2")
    second.sluice("subscribe", "ocean", "archive").must()
    second.sluice("rewind", "ocean", 4).must()
    hours(second, range(4, 12)).close()
    archived = second.sluice("archive", "ocean", "--to", "hours", "--replace")

    have = opened("hours").step.values.tolist()
    expect(have == list(range(12)), f"the folder has steps {have}: {archived}")
