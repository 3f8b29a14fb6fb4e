"""A restore brings back no step that the cluster knows to have been replaced or aborted.

After the backup, the model is rewound to step 2 and puts that anew, or step 1 is aborted. All hosts
reboot, two lose their disks, and the operator accepts the loss. The surviving ledger knows of the
rewind and of the abort. Yet the restore exits with 0, and the consumer gets the replaced steps 2
and 3 as good ones, with no word that the acknowledged new step 2 is lost. With the abort it exits
with 1, and leaves out every later step. After a plain reboot both are right.

Cause: an accepted loss, with `--gone` too, gives the cluster a new founding, and so another
`ClusterName` (src/dataset/cluster_name.cpp). `ExportedIn` and `ReceiptOf` in
src/archive/lineage.cpp then take its own backup for another cluster's, and compare no attempts.

Rule: a cluster that succeeds a founding (`Overview::IsOrSucceeds`) shares its streams' history
with that founding's exports.
"""

from lab import THREE, Lab, Nodes, expect, open_bug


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


@open_bug("restore_after_accepted_loss_ignores_history")
def test_restore_after_accepted_loss_revives_replaced_steps(lab: Lab, trigger: bool) -> None:
    cluster = backed_up(lab)
    cluster.sluice("rewind", "s", 2).must()
    cluster.put(2, b"new", "--attempt", 1)
    reboot(cluster, loses_disks=trigger)

    restored = cluster.sluice("import", "--from", "saved", "--restore")
    steps = cluster.steps()
    expect((restored.code, steps) == (6, [0, 1]), f"it has steps {steps} after {restored}")


@open_bug("restore_after_accepted_loss_ignores_history")
def test_restore_after_accepted_loss_stops_at_aborted_step(lab: Lab, trigger: bool) -> None:
    cluster = backed_up(lab)
    cluster.sluice("abort", "s", 1).must()
    reboot(cluster, loses_disks=trigger)

    restored = cluster.sluice("import", "--from", "saved", "--restore")
    steps = cluster.steps()
    expect(steps == [0, 2, 3], f"it has steps {steps} after {restored}")
