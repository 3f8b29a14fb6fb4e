"""An import that has left out a damaged step exits with 6, in every part and in every repeat."""

from pathlib import Path

import pytest

from lab import KIB, MIB, PATIENCE, Lab, expect, noise
from lab.commands import SLUICE


@pytest.mark.parametrize("parts", [1, 2])
def test_repeated_import_hides_damaged_step(lab: Lab, trigger: bool, parts: int) -> None:
    nodes = "--nodes", 3, "--memory", "256MiB"
    first = lab.up(*nodes, name="first")
    for step, size in enumerate([KIB, 40 * MIB, KIB]):  # Both parts have a share of step 1.
        first.put(step, noise(size))
    first.sluice("export", "--to", "saved").must()
    first.kill()
    if trigger:
        chunk = Path("saved/s/1/bytes/0")
        chunk.write_bytes(chunk.read_bytes()[:-1])

    second = lab.up(*nodes, name="second")
    command = SLUICE, "import", "--from", "saved", "--skip-gaps", "--wait", PATIENCE
    for run in "first", "second":
        running = [lab.spawn(*command, "--part", f"{part}/{parts}") for part in range(parts)]
        codes = [part.wait() for part in running]
        expect(set(codes) == {6 if trigger else 0}, f"the {run} run exits with {codes}")
    assert second.steps() == ([0, 2] if trigger else [0, 1, 2])
