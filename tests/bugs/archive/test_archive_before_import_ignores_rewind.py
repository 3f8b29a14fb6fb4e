"""An archive that starts before the import keeps the steps that a rewind then discards, even with
`--replace`.

Trigger: the next job starts its archive, and then imports, as docs/export.md allows and for a large
export demands. The model rewinds to its checkpoint. A discarded step then goes only if a step of
exactly its number, or an earlier archived one, comes again. Otherwise it stays in the store and in
the means, and the exit code is 0. Here the new model's first step is aborted. If the new model's
numbers differ, as with an adaptive time step, the archive stops with exit code 1 for good.
Cause: `LeadingPart` in src/archive/series/follow.cpp asks MayContinue once, at the start, and
store.cpp (MeetStream) marks all steps as inherited for ever. One start against a wrong or empty
cluster does the same, although it should change nothing.
"""

from lab import PATIENCE, Lab, eventually, expect, open_bug
from lab.archives import archive, opened, start_archive
from lab.models import put


@open_bug("archive_before_import_ignores_rewind")
def test_archive_before_import_ignores_rewind(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as writer:
        put(writer, *range(6))
    archive(first).must()
    first.sluice("export", "--to", "saved").must()

    second = lab.up("--nodes", 3, name="second")
    record = lab.folder / "out/.sluice/log/.sluice.json"
    before = record.read_bytes()
    if not trigger:
        second.sluice("import", "--from", "saved", "--keep-open").must()
    archiver = start_archive(lab, "--replace")
    second.await_status(lambda now: any(each["subscriptions"] for each in now["streams"]))
    eventually(lambda: record.read_bytes() != before, 5)
    if trigger:
        second.sluice("import", "--from", "saved", "--keep-open").must()

    second.sluice("rewind", "s", 3).must()
    client = second.connect()
    with client.writer("s") as writer:
        put(writer, 3, plus=100, participants=2)
        client.abort("s", 3)
        put(writer, 4, 5, plus=100)
    code = archiver.wait(PATIENCE)

    values = opened().a.values[:, 0].tolist()
    expect(code != 0 or values == [0, 1, 2, 104, 105], f"it exits with 0, and has {values}")
