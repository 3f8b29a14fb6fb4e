"""A group that subscribed with `--every 2` before an import is still given the odd steps that it
had never opened.

Trigger: the next job narrows a subscription, and does so before its import. After the import, the
same call does drop those steps.
Cause: `DeclareImported` in src/core/rules/imports.cpp calls KeepForSubscriber for every step that
the group held, since an export does not say whether the group had begun it (`ImageOf` in
src/node/gateway/images.cpp).
"""

from lab import Lab, expect, open_bug
from lab.scripted import put_steps, read_all


@open_bug("import_ignores_narrower_subscription")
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
