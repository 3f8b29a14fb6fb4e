"""A restore revives no step that was replaced or aborted, also after an accepted loss."""

from lab import THREE, Lab, Nodes, expect


def backed_up(lab: Lab) -> Nodes:
    cluster = lab.nodes(3)
    cluster.start_all()
    for step in range(4):
        cluster.put(step, b"old")
    cluster.sluice("export", "--to", "saved").must()
    return cluster


def reboot(cluster: Nodes, loses_disks: bool) -> None:
    cluster.sluice("rewind", "unused", 0).must()  # It returns once the disks have all.
    cluster.stop()
    cluster.power_off(*THREE)
    if loses_disks:
        cluster.wipe(0, 1)
    for node in THREE:
        cluster.start(node)
    if loses_disks:
        cluster.accept_loss(0, 1)
    cluster.await_protected()


def test_restore_after_accepted_loss_revives_replaced_steps(lab: Lab, trigger: bool) -> None:
    cluster = backed_up(lab)
    cluster.sluice("rewind", "s", 2).must()
    cluster.put(2, b"new", "--attempt", 1)
    reboot(cluster, loses_disks=trigger)

    restored = cluster.sluice("import", "--from", "saved", "--restore")
    steps = cluster.steps()
    expect((restored.code, steps) == (6, [0, 1]), f"it has steps {steps} after {restored}")


def test_restore_after_accepted_loss_stops_at_aborted_step(lab: Lab, trigger: bool) -> None:
    cluster = backed_up(lab)
    cluster.sluice("abort", "s", 1).must()
    reboot(cluster, loses_disks=trigger)

    restored = cluster.sluice("import", "--from", "saved", "--restore")
    steps = cluster.steps()
    expect(steps == [0, 2, 3], f"it has steps {steps} after {restored}")
