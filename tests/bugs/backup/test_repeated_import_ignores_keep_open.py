"""An import that is run again with --keep-open, after it was forgotten, succeeds but leaves the
stream closed, so analysis ends before the model starts.

Trigger: the option is left out by mistake, and the command is repeated with it. The readers and
`sluice archive` then exit with 0 after the imported steps, and the new model's steps have no
reader.
Cause: `StreamImport` in src/archive/import.cpp (End) only refrains from closing. Nothing but taking
the record opens the stream (`Take` in src/core/rules/imports.cpp), and that happens once.
"""

from lab import Lab, expect, open_bug
from lab.models import hours


@open_bug("repeated_import_ignores_keep_open")
def test_repeated_import_ignores_keep_open(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="job-1")
    hours(first, range(2), consumers={"analysis": 1}).close()
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="job-2")
    second.sluice("import", "--from", "saved", *([] if trigger else ["--keep-open"])).must()
    again = second.sluice("import", "--from", "saved", "--keep-open")

    (stream,) = second.status()["streams"]
    expect(again.code != 0 or not stream["closed"], "it exited with 0, and the stream is closed")
