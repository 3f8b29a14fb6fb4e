"""A restore from a whole backup succeeds, also if the reboot spared every unread step."""

from lab import Lab, expect
from lab.flash import FLASH, put_backlog, unreadable


def test_restore_fails_when_every_step_was_durable(lab: Lab, trigger: bool) -> None:
    cluster = lab.up(*FLASH)
    durable = put_backlog(cluster)
    for step in cluster.steps():
        if trigger and step not in durable:
            cluster.release(step).must()
    unread = cluster.steps()
    assert trigger or unread != durable
    cluster.sluice("export", "--to", "saved").must()
    cluster.sluice("rewind", "unused", 0).must()  # It returns once the disks have the releases.
    cluster.reboot()

    restored = cluster.sluice("import", "--from", "saved", "--restore")
    expect(restored.code == 0, restored)
    expect(cluster.steps() == unread, "steps are missing")
    if cluster.sluice("next", "s", "--consumer", 0).code != 0:
        cluster.sluice("confirm", "s", "--consumer", 0).must()
    expect(not unreadable(cluster, unread), "steps cannot be read")
