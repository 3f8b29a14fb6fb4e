"""With `--replace`, old steps stay wherever the new job's step of that number misses the archive,
so a whole mean mixes two jobs.

Trigger: the next job has no import, and its model goes on from the checkpoint at step 4. Its
archive starts a little late, when analysis has freed steps 4 and 5. The row of step 4 is then the
mean of the old job's discarded 4 and 5 and the new job's 6 and 7, with a full `step_count` and exit
code 0. Variants: the new first step is aborted or left unfinished, or lacks the `--arrays`. If the
new numbers differ from the old, as with an adaptive time step, `--replace` is refused for good
("has come after step").
Cause: `LeadingPart` in src/archive/series/follow.cpp (MakePlaceFor) takes back only from the first
step that reaches the archive, although the stream's record says where the new job began, by its
rewind and by its lowest step.
"""

from lab import Lab, expect, open_bug
from lab.archives import archive, opened
from lab.models import put


@open_bug("replace_mixes_two_jobs_in_one_mean", "late_archive_keeps_discarded_steps")
def test_replace_mixes_two_jobs_in_one_mean(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as writer:
        put(writer, *range(8))
    archive(first, "--mean", 4).must()

    second = lab.up("--nodes", 3, name="second")
    second.sluice("rewind", "s", 4).must()
    client = second.connect()
    with client.writer("s") as writer:
        put(writer, *range(4, 8), plus=100, consumers={"analysis": 1})
    analysis = client.reader("s", "analysis")
    for _ in range(2 if trigger else 0):
        analysis.next().release()
    code = archive(second, "--mean", 4, "--replace").code

    row = opened().isel(step=-1)
    got = row.step_count.item(), row.a.values[0].item()
    right = (4, 105.5), (2, 106.5)
    expect(code != 0 or got in right, f"the count and mean of steps 104 to 107 are {got}")
