"""An archive does not judge an export's age by attempts, which each new stream counts from 0."""

from lab import Lab, expect
from lab.archives import archive, opened
from lab.models import put


def test_archive_takes_newer_export_for_older(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    if trigger:
        with first.connect().writer("s") as model:
            put(model, 0)
        first.sluice("rewind", "s", 0).must()
    with first.connect().writer("s") as model:
        put(model, *range(6))
    archive(first).must()

    second = lab.up("--nodes", 3, name="second")
    with second.connect().writer("s") as model:
        put(model, *range(3, 8), plus=100)
    assert "--replace" in archive(second).err
    second.sluice("export", "--to", "saved").must()

    third = lab.up("--nodes", 3, name="third")
    third.sluice("import", "--from", "saved").must()
    done = archive(third, "--replace")
    values = opened().a.values[:, 0].tolist()
    unsaved = {step for step in range(3, 8) if step + 100 not in values} - set(third.steps())
    expect(not unsaved, f"steps {unsaved} were freed, and the store has {values}, after {done}")
