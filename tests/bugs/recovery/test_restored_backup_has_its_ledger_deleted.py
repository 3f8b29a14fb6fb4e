"""A backup opens with its steps, though its founding later ended empty."""

from lab import THREE, Lab, expect, shell
from lab.flash import FLASH, put_backlog, unreadable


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
