"""A cancelled job's rewind, after which nothing was archived, does not void an export's steps."""

from pathlib import Path

from lab import Lab, expect, wait_until
from lab.archives import archive, start_archive, steps_in
from lab.models import put


def test_cancelled_jobs_rewind_voids_export(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as model:
        put(model, *range(3))
    archive(first).must()
    with first.connect().writer("s") as model:
        put(model, *range(3, 8))
    first.sluice("export", "--to", "saved").must()

    cancelled = lab.up("--nodes", 3, name="cancelled")
    cancelled.sluice("import", "--from", "saved", "--keep-open").must()
    cancelled.sluice("rewind", "s", 3).must()
    if trigger:
        record = Path("out/.sluice/log/.sluice.json")
        before = record.read_bytes()
        archiver = start_archive(lab)
        wait_until(lambda: record.read_bytes() != before, "the archive to note the rewind")
        archiver.terminate()
        archiver.wait()

    again = lab.up("--nodes", 3, name="again")
    again.sluice("import", "--from", "saved", "--keep-open").must()
    again.sluice("rewind", "s", 8).must()
    with again.connect().writer("s") as model:
        put(model, 8, 9)
    done = archive(again)
    expect(
        {*steps_in(), *again.steps()} == set(range(10)),
        f"the store has steps {steps_in()}, after {done}",
    )
