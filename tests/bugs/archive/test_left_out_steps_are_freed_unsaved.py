"""An imported step that the archive leaves out, as outdated, can be read until it is pruned.

Trigger: a job replaces the steps that it has imported, and is requeued with the same export.
"""

import shutil
from pathlib import Path

from lab import Lab, expect
from lab.archives import archive, opened
from lab.models import put


def test_left_out_steps_are_freed_unsaved(lab: Lab, trigger: bool) -> None:
    first = lab.up("--nodes", 3, name="first")
    with first.connect().writer("s") as writer:
        put(writer, 0, 1, 2)
    first.sluice("export", "--to", "saved").must()

    second = lab.up("--nodes", 3, name="second")
    second.sluice("import", "--from", "saved").must()
    if trigger:
        second.sluice("rewind", "s", 1).must()
        with second.connect().writer("s") as writer:
            put(writer, 1, plus=100)
    archive(second).must()

    third = lab.up("--nodes", 3, name="third")
    third.sluice("import", "--from", "saved").must()
    shutil.rmtree("saved")
    done = archive(third).must()
    assert not third.steps()
    places = [line.split("'")[-2] for line in done.text.splitlines() if "kept in" in line]
    kept = [opened(place, consolidated=False).a.values[0] for place in places]
    rows = opened().a.values[:, 0].tolist()
    expect((rows, kept) == (([0, 101], [1, 2]) if trigger else ([0, 1, 2], [])), done)

    third.sluice("prune", "--from", "out").must()
    assert not any(Path(place).exists() for place in places)
    assert opened().a.values[:, 0].tolist() == rows
