"""A restore that brings back every step exits with 0.

Trigger: the model numbers its steps in tens, and has gone on after an earlier restore.
"""

from lab import Lab, expect
from lab.scripted import data, put_steps, reboot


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
    told = cluster.sluice("next", "s", "--consumer", 0)
    expect(not trigger or "step 11 was lost if it was ever put" in told.err, told)


def test_second_restore_still_names_a_step_that_was_put(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    put_steps(cluster, range(0, 20, 10))
    cluster.sluice("export", "s", "--to", "saved").must()
    cluster.put(20, data(20))
    reboot(cluster)
    assert cluster.sluice("import", "--from", "saved", "--restore").code == 6
    cluster.put(30, data(30), "--attempt", 1)
    cluster.sluice("export", "s", "--to", "saved")
    reboot(cluster)

    restored = cluster.sluice("import", "--from", "saved", "--restore")
    assert cluster.steps() == [0, 10, 30]
    expect(restored.code == 6 and "1 of the lost steps, from step 20 on" in restored.err, restored)
