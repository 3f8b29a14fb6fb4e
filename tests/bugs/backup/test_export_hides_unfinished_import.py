"""The export of a cluster whose import is unfinished exits with 0, and in the next cluster the
steps that never came are skipped in silence.

Trigger: a chain of jobs whose backlog does not fit at once, so that the import runs beside the
analysis, as docs/export.md demands. The job ends before the import does, and exports as usual. The
export saves the first steps and drops the declared one that stood for the rest. The third job
imports that folder with 0, its model goes on, and its reader gets steps 0, 1 and 8 with no error.
The first folder, which has the only copy of steps 2 to 7, looks spent.
Cause: src/archive/stream_record.cpp (EntriesOf) leaves out a last step that has no put, also one
that an import declared so that "some step is unfinished whenever the importer dies". The stream's
origin lists the steps still to come, and no export looks at it.
"""

from lab import MIB, Lab, expect, noise, open_bug
from lab.scripted import read_all


@open_bug("export_hides_unfinished_import")
def test_export_hides_unfinished_import(lab: Lab, trigger: bool) -> None:
    first = lab.up("--memory", "192MiB", name="first")
    second = lab.up("--memory", "64MiB" if trigger else "192MiB", name="second")
    third = lab.up("--memory", "192MiB", name="third")
    for step in range(8):
        first.put(step, noise(12 * MIB, step))
    first.sluice("export", "--to", "saved-1").must()
    assert second.sluice("import", "--from", "saved-1", "--wait", 8).code == (75 if trigger else 0)

    exported = second.sluice("export", "--to", "saved-2")
    imported = third.sluice("import", "--from", "saved-2")
    third.put(8, b"the model goes on")
    third.sluice("close", "s").must()
    steps, end = read_all(third)
    told = exported.code != 0 or imported.code != 0 or end != 4
    expect(told or steps == list(range(9)), f"all commands succeeded, and the reader got {steps}")
