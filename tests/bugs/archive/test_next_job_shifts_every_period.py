"""A folder's periods stay where they are, though all its steps are taken back."""

from lab import Lab, expect
from lab.archives import archive, opened
from lab.models import put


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
