"""A closed stream whose last step is half filled is closed after an import too."""

import pytest

from lab import Lab, expect


@pytest.mark.usefixtures("one_run")
def test_unfinished_step_leaves_import_open(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="first")
    first.put(0, b"whole")
    if trigger:
        first.sluice("declare", "s", 1, "--bytes", 2, "--participants", 2, "--consumers", 1).must()
        first.sluice("put", "s", 1, "--participant", 0, "--offset", 0, "-", stdin=b"x").must()
    first.sluice("close", "s").must()
    assert first.sluice("export", "--to", "saved").code in (0, 3)

    second = lab.up(name="second")
    assert second.sluice("import", "--from", "saved").code in (0, 3)
    second.release(0).must()
    answer = second.sluice("next", "s", "--consumer", 0, "--wait", 35)
    expect(answer.code in (3, 4), f"the reader is left waiting: {answer.err}")
