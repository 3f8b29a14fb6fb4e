"""A restore does not put back steps that a writer may have replaced before the loss."""

import pytest

from lab import Lab, expect
from lab.scripted import data, put_steps, reboot


@pytest.mark.parametrize("export_saw_rewind", [False, True])
def test_restore_serves_replaced_attempt(lab: Lab, trigger: bool, export_saw_rewind: bool) -> None:
    cluster = lab.up()
    put_steps(cluster, range(6))
    cluster.sluice("export", "--to", "saved").must()
    cluster.sluice("rewind", "s", 3).must()
    if export_saw_rewind:
        cluster.sluice("export", "--to", "saved").must()
    cluster.put(3, b"the better values", "--attempt", 1)
    if not trigger:
        cluster.sluice("export", "--to", "saved").must()
    reboot(cluster)

    restore = cluster.sluice("import", "--from", "saved", "--restore")
    if trigger:
        expect(cluster.steps() == [0, 1, 2], f"it has steps {cluster.steps()} after {restore}")
        expect(restore.code == 6 and "--of-attempt 0" in restore.err, restore)
        cluster.sluice("import", "s", "--from", "saved", "--restore", "--of-attempt", 0).must()
    else:
        restore.must()
    cluster.sluice("next", "s", "--consumer", 0)
    cluster.sluice("confirm", "s", "--consumer", 0).must()
    assert cluster.gives(0, data(0))
    expect(cluster.gives(3, data(3) if trigger else b"the better values"), "step 3 is wrong")
