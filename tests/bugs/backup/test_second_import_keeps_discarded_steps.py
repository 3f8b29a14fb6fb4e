"""A refreshed export is refused if it has ended steps that an earlier import brought."""

from lab import Lab, expect
from lab.scripted import put_steps, read_all


def test_second_import_keeps_discarded_steps(lab: Lab, trigger: bool) -> None:
    old, new = lab.up(name="old"), lab.up(name="new")
    put_steps(old, range(6))
    old.sluice("export", "--to", "saved").must()
    if trigger:
        new.sluice("import", "--from", "saved").must()
    old.release(0).must()
    old.sluice("abort", "s", 2).must()
    old.sluice("rewind", "s", 4).must()
    old.sluice("export", "--to", "saved").must()

    again = new.sluice("import", "--from", "saved")
    if trigger:
        expect(again.code == 1 and "got step 0 from an earlier export" in again.err, again)
        return
    again.must()
    steps, _ = read_all(new)
    expect(steps == [1, 3], f"the reader got steps {steps}, and not 1 and 3")
