"""A restore that brings back every step exits with 0.

Trigger: the model numbers its steps in tens, and has gone on after an earlier restore.
Cause: `KeepGapsOfLoss` keeps the first number that the earlier loss left in doubt as a lost step.
"""

from lab import Lab, expect, open_bug
from lab.scripted import data, put_steps, reboot


@open_bug("second_restore_calls_skipped_number_lost")
def test_second_restore_calls_skipped_number_lost(lab: Lab, trigger: bool) -> None:
    cluster, stride = lab.up("--nodes", 3), 10 if trigger else 1
    put_steps(cluster, range(0, 2 * stride, stride))
    cluster.sluice("export", "s", "--to", "saved").must()
    reboot(cluster)
    cluster.sluice("import", "--from", "saved", "--restore").must()
    cluster.put(2 * stride, data(2), "--attempt", 1)
    while cluster.sluice("next", "s", "--consumer", 0).code in (5, 6):
        cluster.sluice("confirm", "s", "--consumer", 0).must()
    cluster.sluice("export", "s", "--to", "saved").must()
    reboot(cluster)

    restored = cluster.sluice("import", "--from", "saved", "--restore")
    assert cluster.steps() == [0, stride, 2 * stride]
    expect(restored.code == 0, restored)
