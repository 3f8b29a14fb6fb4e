"""A part of a repeated export exits with 0 without part 0, although the folder lacks a subscription
made since the last export.

Trigger: part 0's host is lost in a second export to one folder, and only the stream's record has
changed since the first. The next cluster then frees the model's steps without that group.
Cause: src/archive/export.cpp (IsUpToDate) compares the steps and `closed`, and not the rest of the
record.
"""

from lab import Lab, expect, open_bug


@open_bug("lone_part_passes_unsaved_subscription")
def test_lone_part_passes_unsaved_subscription(lab: Lab, trigger: bool) -> None:
    old, new = lab.up(name="old"), lab.up(name="new")
    old.put(0, b"saved")
    old.sluice("export", "--to", "saved").must()
    old.sluice("subscribe", "s", "plots").must()
    part = old.sluice("export", "--to", "saved", "--wait", 3, "--part", "1/2" if trigger else "0/1")
    new.sluice("import", "--from", "saved").must()

    carried = "plots" in new.sluice("status").must().text
    expect(part.code != 0 or carried, "the export exited with 0, and the subscription is not in it")
