"""`--replace` also removes the old row for a step that the new model put and had aborted."""

from lab import Lab, expect
from lab.archives import archive, opened
from lab.models import put


def test_aborted_first_step_mixes_two_runs(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as model:
        put(model, *range(4))
    archive(first, "--mean", 4).must()

    second = lab.up("--nodes", 3, name="second")
    with second.connect().writer("s") as model:
        put(model, *range(4), plus=100)
    second.sluice("abort", "s", 0 if trigger else 1).must()
    archive(second, "--mean", 4, "--replace").must()
    mean, count = opened().a.values[0, 0], opened().step_count.values[0]
    expect(mean > 100 and count == 3, f"the mean is {mean}, of {count} steps")
