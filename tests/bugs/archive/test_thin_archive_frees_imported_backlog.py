"""A thinned archive that starts before an import frees no step that awaits its first reader."""

from lab import PATIENCE, Lab, expect, wait_until
from lab.archives import start_archive
from lab.models import put


def test_thin_archive_frees_imported_backlog(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as model:
        put(model, *range(6), consumers={})
    first.sluice("export", "--to", "saved").must()

    second = lab.up("--nodes", 3, name="second")
    if trigger:
        archiver = start_archive(lab, "--every", 3)
    else:
        archiver = lab.spawn("sluice", "subscribe", "s", "archive", "--every", 3)
    wait_until(lambda: "archive" in second.sluice("status", quiet=True).text, "its subscription")
    second.sluice("import", "--from", "saved").must()
    archiver.wait(PATIENCE)
    expect({1, 2, 4, 5} <= set(second.steps()), f"the cluster has only steps {second.steps()}")
