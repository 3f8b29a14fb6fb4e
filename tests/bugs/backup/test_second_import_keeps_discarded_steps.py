"""An import of a refreshed export exits with 0, but leaves the steps that were released, aborted or
rewound since the first import.

Trigger: a move with a short pause, as with rsync: export and import while the old cluster still
works, then stop it, and repeat both. The manual says that either may be repeated, and that a
repeated export "notes the releases since". In the new cluster the reader gets a step that it had
released, an aborted one, and two that a rewind discarded, with no `rewound`. The stream stays in
attempt 0, and is not closed. Only the releases of steps that some consumer still holds are carried
over.
Cause: `StreamImport` in src/archive/import.cpp (Advance) walks only the steps that the folder still
lists, and `Apply` in src/core/rules/imports.cpp takes a record once and afterwards only
`LearnProgress`, though the stream's origin shows that this is a later record of the same stream.
"""

from lab import Lab, expect, open_bug
from lab.scripted import put_steps, read_all


@open_bug("second_import_keeps_discarded_steps")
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
    steps, _ = read_all(new)
    expect(again.code != 0 or steps == [1, 3], f"the reader got steps {steps}, and not 1 and 3")
