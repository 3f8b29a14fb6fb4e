"""A repeated import does not apply the export's releases to a group that has subscribed anew."""

from lab import Lab, expect
from lab.scripted import put_steps, read_all


def test_repeated_import_releases_for_new_subscription(lab: Lab, trigger: bool) -> None:
    old, new = lab.up(name="old"), lab.up(name="new")
    old.sluice("subscribe", "s", "plots").must()
    put_steps(old, range(3))
    for step in range(2):
        old.sluice("release", "s", step, "--group", "plots", "--consumer", 0).must()
    old.sluice("close", "s").must()
    old.sluice("export", "--to", "saved").must()
    new.sluice("import", "--from", "saved").must()
    new.sluice("unsubscribe", "s", "plots").must()
    assert new.sluice("subscribe", "s", "plots", "--from-oldest").text == "0\n"
    if trigger:
        new.sluice("import", "--from", "saved")

    steps, _ = read_all(new, "plots")
    expect(steps == [0, 1, 2], f"the group was promised every step from 0, and got {steps}")
