"""Two of three nodes are restored from a backup, and the third, which is silent, is given up.

Then it returns, with the later history. Promise (docs/recovery.md): the cluster "finds out when a
client or a node that saw the later state contacts it", and that node's spill files "stay until
`sluice forget`".

Trigger: the hosts had rebooted twice since the backup. In the control only the nodes had restarted.
"""

from lab import THREE, Lab, Nodes, Status, expect, shell, wait_until
from lab.flash import FLASH, put_backlog

RESTORED, LATER = (0, 1), 2


def restore_beside_paused_node(lab: Lab, trigger: bool) -> Nodes:
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    wait_until(lambda: len(list(lab.folder.rglob("ledger.copy"))) == 3, "the ledger's copies")
    cluster.stop()
    for node in RESTORED:
        shell(f"cp -a {cluster.state_folder(node)} backup-{node}")
    for _ in range(2):
        cluster.kill(*THREE)
        if trigger:
            cluster.power_off(*THREE)
        cluster.start_all()
    put_backlog(cluster)

    cluster.pause(LATER)
    cluster.wipe(*RESTORED)
    shell(f"rm {cluster.folder}/cluster.founded*")
    for node in RESTORED:
        shell(f"cp -a backup-{node} {cluster.state_folder(node)}")
        cluster.start(node)
    cluster.await_status(lambda now: now["missing_nodes"] == [LATER])
    cluster.sluice("recover", "--accept-loss").must()
    return cluster


def test_later_steps_fill_node_for_good(lab: Lab, trigger: bool) -> None:
    """The node restarts. The later steps take its memory and its flash for good, even after
    `forget`, while the cluster has no step and says that it keeps no lost files.
    """
    cluster = restore_beside_paused_node(lab, trigger)
    cluster.kill(LATER)
    cluster.start_all()
    cluster.await_status(lambda now: now["keeps_lost_files"])
    cluster.sluice("forget").must()

    def is_empty(now: Status) -> bool:
        return not (now["nodes"][LATER]["memory_used"] or now["nodes"][LATER]["flash_used"])

    expect(cluster.reaches(is_empty, 30), f"`forget` has left {cluster.status()['nodes'][LATER]}")


def test_woken_node_ignores_restored_cluster(lab: Lab, trigger: bool) -> None:
    """The node wakes. It answers but stays dead, and the cluster never learns that it has gone
    back. So a consumer goes on after the lost steps with no `data_lost`.
    """
    cluster = restore_beside_paused_node(lab, trigger)
    cluster.resume(LATER)
    cluster.await_status(lambda now: now["quorum"] and now["nodes"][LATER]["up"])

    joins = cluster.reaches(lambda now: now["protected"] and now["may_lack_streams"], 30)
    cluster.put(15, b"after the lost steps")
    told = cluster.sluice("next", "s", "--consumer", 0)
    expect(joins and told.code == 6, f"the node has joined: {joins}. {told}")
