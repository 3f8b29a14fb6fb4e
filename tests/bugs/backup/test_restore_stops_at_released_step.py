"""A restore passes over the steps that were released since the backup."""

from lab import Lab, expect
from lab.scripted import data, put_steps, reboot


def test_restore_stops_at_released_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    put_steps(cluster, range(6))
    cluster.sluice("export", "--to", "saved").must()
    if trigger:
        cluster.release(0).must()
    reboot(cluster)

    restore = cluster.sluice("import", "--from", "saved", "--restore")
    expect(restore.code == 0, restore)
    held = cluster.steps()
    expect(set(range(1, 6)) <= set(held), f"the cluster has steps {held} after {restore}")
    cluster.sluice("next", "s", "--consumer", 0)
    cluster.sluice("confirm", "s", "--consumer", 0).must()
    expect(all(cluster.gives(step, data(step)) for step in range(1, 6)), "a step is wrong")
