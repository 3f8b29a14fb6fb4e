"""A step that was never finished, and was aborted, does not make `--replace` remove rows."""

from lab import Lab, expect
from lab.archives import archive, steps_in
from lab.models import put


def test_aborted_false_start_empties_archive(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as model:
        put(model, *range(10))
    archive(first).must()

    second = lab.up("--nodes", 3, name="second")
    if trigger:
        model = second.connect().writer("s")
        put(model, 0, participants=2)
        model.detach()
        second.sluice("abort", "s", 0).must()
    second.sluice("rewind", "s", 8).must()
    with second.connect().writer("s") as model:
        put(model, *range(8, 12), plus=100)
    archive(second, "--replace").must()
    expect(steps_in() == list(range(12)), f"the store has only steps {steps_in()}")
