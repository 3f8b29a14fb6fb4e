"""A cluster is restored from a backup as the manual says, with `cluster.founded*` deleted. Each
node then deletes the restored ledger as it starts, and the cluster stays down for good.

Trigger: after the backup, the job ended with nothing unreleased, and the next job used the same
cluster file on cleared disks. The control also deletes `cluster.node-*`, which the manual does not
mention. By the code, leaving all notes in place deletes the ledger too, where a start should
refuse.
Cause: `Succession` in src/launch/succession.cpp takes `succeeded` and `ended_empty` from
`cluster.node-ID`, even if the note of the founding is gone. CatchUp (src/launch/node_folder.cpp)
then removes any ledger of a founding that once ended empty, without looking whether this copy has
steps.
"""

from lab import THREE, Lab, expect, open_bug, shell
from lab.flash import FLASH, put_backlog, unreadable


@open_bug("restored_backup_has_its_ledger_deleted")
def test_restored_backup_has_its_ledger_deleted(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    durable = put_backlog(cluster)
    cluster.stop()
    for node in THREE:
        shell(f"cp -a {cluster.state_folder(node)} {lab.folder}/backup-{node}")

    cluster.start_all()
    for step in cluster.steps():
        cluster.release(step).must()
    cluster.await_protected(3)
    cluster.stop()
    cluster.wipe(*THREE)
    cluster.start_all()  # The next job.
    cluster.stop()
    cluster.wipe(*THREE)

    shell(f"cd {cluster.folder}; rm cluster.founded* {'' if trigger else 'cluster.node-*'}")
    for node in THREE:
        shell(f"mv {lab.folder}/backup-{node} {cluster.state_folder(node)}")
        cluster.start(node)
    serves = cluster.reaches(lambda now: now["quorum"], 20)
    copies = list(lab.folder.glob("cluster-node-*/ledger/ledger.copy"))
    expect(serves and not unreadable(cluster, durable), f"{len(copies)} ledgers are left")
