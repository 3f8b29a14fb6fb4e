"""If the next job restarts within the folder's first period, with no restart point there, all
periods shift, and look whole.

Trigger: the first job is shorter than a period, as with monthly means. The next job goes on in a
new cluster with `--replace`, from a checkpoint whose sums were pruned or are too old. The period is
said to be short, which is right. But every later row then runs from noon to noon, with a full
`step_count`, and the exit code is 0.
Cause: src/archive/series/store.cpp (Admit) calls Begin whenever the log is empty, and :81 then
takes `period_start` from the new cluster's stream. The log is empty here only because KeepOnly has
dropped the steps that lack sums.
"""

from lab import Lab, expect, open_bug
from lab.archives import archive, opened
from lab.models import put


@open_bug("next_job_shifts_every_period", "replace_of_first_step_shifts_periods")
def test_next_job_shifts_every_period(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as writer:
        put(writer, *range(6))
    archive(first, "--mean", 8).must()
    if trigger:
        first.sluice("prune", "--from", "out").must()

    second = lab.up("--nodes", 3, name="second")
    with second.connect().writer("s") as writer:
        put(writer, *range(4, 24))
    if archive(second, "--mean", 8, "--replace").code != 0:
        expect(second.steps() == list(range(4, 24)), "the steps were refused, but released")
        return
    store = opened()
    starts, counts = store.step.values.tolist(), store.step_count.values.tolist()
    expect(
        starts[-2:] == [8, 16], f"periods of 8 steps from 0 begin at {starts}, with {counts} steps"
    )
