"""`archive --replace` refuses a restart whose first step the folder happens to lack, and the run
cannot go on in its folder.

Trigger: the archive joined after the model's last checkpoint, or that step was aborted or left out.
The next job has no import, rewinds to the checkpoint and gives --replace, as docs/archive.md says.
The archive exits with 1 at every start, so the model stalls. Its advice, to export and release the
step, would leave the old run's steps before the new one's.
Cause: `LeadingPart` in src/archive/series/follow.cpp (MakePlaceFor) tests for a step that is out of
order before it looks at --replace.
"""

from lab import Lab, expect, open_bug
from lab.archives import archive_until_idle, opened
from lab.models import hours


@open_bug("replace_refuses_step_the_folder_lacks")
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
