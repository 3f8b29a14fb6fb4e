"""A part of an export fails without part 0 if the stream's record has changed."""

from lab import Lab, expect


def test_lone_part_passes_unsaved_subscription(lab: Lab, trigger: bool) -> None:
    old, new = lab.up(name="old"), lab.up(name="new")
    old.put(0, b"saved")
    old.sluice("export", "--to", "saved").must()
    old.sluice("subscribe", "s", "plots").must()
    part = old.sluice("export", "--to", "saved", "--wait", 3, "--part", "1/2" if trigger else "0/1")
    new.sluice("import", "--from", "saved").must()

    carried = "plots" in new.sluice("status").must().text
    expect(part.code != 0 or carried, "the export exited with 0, and the subscription is not in it")
