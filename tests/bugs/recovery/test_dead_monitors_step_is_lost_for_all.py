"""After a reboot, one old step that only a dead monitor held makes a group that has read every step
get `data_lost` from there.

Trigger: a monitor with `max_lag` dies with a step open, the model and its analysis go on for long,
and all hosts reboot. Analysis, whose releases are on disk, is told that steps are lost from the
monitor's on. docs/restarting.md then sends the model back to a checkpoint before that step,
although nothing that analysis is due has gone.
"""

from lab import Lab, expect


def test_dead_monitors_step_is_lost_for_all(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    cluster.sluice("subscribe", "s", "monitor", "--max-lag", 1).must()
    for step in range(20):
        cluster.put(step, b"read")
        if step == 2 and trigger:
            cluster.sluice(
                "get", "s", step, "--group", "monitor", "--consumer", 0, "-o", "-"
            ).must()
        assert cluster.gives(step, b"read")
        cluster.release(step).must()
    cluster.sluice("subscribe", "other", "any").must()  # It returns once the ledger is on disk.
    cluster.reboot()

    told = cluster.sluice("next", "s", "--consumer", 0, "--wait", 10)
    assert told.code in (6, 75)
    expect(
        told.code == 75 or int(told.text) >= 18,
        f"a group that had released steps 0 to 19 got {told}",
    )

    cluster.sluice("rewind", "s", 20).must()
    cluster.reboot()
    told = cluster.sluice("next", "s", "--group", "monitor", "--consumer", 0, "--wait", 10)
    expect((told.code, int(told.text)) == (6, 2 if trigger else 19), f"the monitor got {told}")
