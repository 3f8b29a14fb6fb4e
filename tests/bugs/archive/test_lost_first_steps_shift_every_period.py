"""The loss of a stream's first steps shifts no period."""

from lab import Lab, expect
from lab.archives import archive, opened
from lab.models import put


def test_lost_first_steps_shift_every_period(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    put(cluster.connect().writer("s"), 0, 1)
    cluster.sluice("subscribe", "s", "archive").must()  # This waits for the ledger's copy.
    if trigger:
        cluster.reboot(0, 1, 2)
    else:
        cluster.sluice("abort", "s", 0).must()
        cluster.sluice("abort", "s", 1).must()
    cluster.sluice("rewind", "s", 2).must()
    with cluster.connect().writer("s") as writer:
        put(writer, *range(2, 12))
    if archive(cluster, "--mean", 4).code == 6:
        cluster.sluice("confirm", "s", "--group", "archive", "--consumer", 0).must()
    if archive(cluster, "--mean", 4).code != 0:
        expect(cluster.steps() == list(range(2, 12)), "the steps were refused, but released")
        return
    store = opened()
    starts, counts = store.step.values.tolist(), store.step_count.values.tolist()
    expect(starts == [2, 4, 8], f"periods of 4 steps from 0 begin at {starts}, with {counts} steps")
