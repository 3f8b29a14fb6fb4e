"""An archive that starts before the import still follows the rewinds after it."""

from lab import PATIENCE, Lab, eventually, expect
from lab.archives import archive, opened, start_archive
from lab.models import put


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
    eventually(lambda: record.read_bytes() != before, 5)  # If it notes the stream too early.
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
    expect(code == 0 and values == [0, 1, 2, 104, 105], f"it exits with {code}, and has {values}")
