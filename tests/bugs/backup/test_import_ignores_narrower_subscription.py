"""Narrower terms from before an import drop the steps that the group had not begun."""

from lab import Lab, expect
from lab.scripted import put_steps, read_all


def test_import_ignores_narrower_subscription(lab: Lab, trigger: bool) -> None:
    old, new = lab.up(name="old"), lab.up(name="new")
    old.sluice("subscribe", "s", "plots").must()
    put_steps(old, range(5))
    old.sluice("close", "s").must()
    old.sluice("export", "--to", "saved").must()
    if trigger:
        new.sluice("subscribe", "s", "plots", "--every", 2).must()
    new.sluice("import", "--from", "saved").must()
    new.sluice("subscribe", "s", "plots", "--every", 2).must()

    steps, _ = read_all(new, "plots")
    expect(steps == [0, 2, 4], f"the group takes every second step, and got {steps}")
