"""A repeated import applies the export's releases to a group that has since subscribed anew, which
then misses those steps.

Trigger: to make its plots again, a group unsubscribes and subscribes with --from-oldest, and is
told that it begins at step 0. The import is then repeated, as to finish an interrupted one. The
group gets step 2 first, and nothing says that it has skipped any.
Cause: `Apply` in src/core/rules/imports.cpp calls AddReleases for a step that was already there,
and ReleasesOf matches a subscriber by its name and size alone, although `since` shows that it
joined after the step came.
"""

from lab import Lab, expect, open_bug
from lab.scripted import put_steps, read_all


@open_bug("repeated_import_releases_for_new_subscription")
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
