"""An import that has brought all that it ever can sets the saved quotas."""

import shutil

from lab import Lab, expect
from lab.scripted import put_steps


def test_import_with_loss_drops_quotas(lab: Lab, trigger: bool) -> None:
    """Trigger: a saved step is gone, and the operator goes on without it."""
    first = lab.up(name="first")
    first.sluice("quota", "s", "--memory", "16MiB").must()
    put_steps(first, range(3))
    first.sluice("export", "--to", "saved").must()
    if trigger:
        shutil.rmtree("saved/s/1")

    second = lab.up(name="second")
    for _ in range(2):
        done = second.sluice("import", "--from", "saved", "--skip-gaps")
        assert done.code == (6 if trigger else 0)
    assert second.steps() == ([0, 2] if trigger else [0, 1, 2])
    expect(second.status()["quotas"], done)
