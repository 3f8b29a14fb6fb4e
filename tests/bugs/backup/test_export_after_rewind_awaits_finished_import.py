"""An export fails with "an import has yet to bring its steps", though the import had finished.

Promise (O30, S6): an export that saves every unreleased step exits with 0, and step numbers may
skip.
Trigger: the model puts every tenth number. The next job imports, rewinds to its checkpoint, and
exports before the model's first put, as it does if the model fails to start.
Cause: the rewind in src/core/rules/stream_rules.cpp lowers `owed_end` to its own number, while the
stream's end falls to just after the last step that stays. `LookAt` in src/archive/export.cpp takes
the numbers between them for steps that are owed.
"""

from lab import Lab, expect, open_bug
from lab.scripted import put_steps


@open_bug("export_after_rewind_awaits_finished_import")
def test_export_after_rewind_awaits_finished_import(lab: Lab, trigger: bool) -> None:
    stride = 10 if trigger else 1
    first = lab.up("--nodes", 3, name="job-1")
    put_steps(first, range(0, 4 * stride, stride))
    first.sluice("export", "--to", "saved-1").must()

    second = lab.up("--nodes", 3, name="job-2")
    second.sluice("import", "--from", "saved-1", "--keep-open").must()
    second.sluice("rewind", "s", 2 * stride).must()
    assert second.steps() == [0, stride]
    exported = second.sluice("export", "--to", "saved-2")
    expect(exported.code == 0, exported)
