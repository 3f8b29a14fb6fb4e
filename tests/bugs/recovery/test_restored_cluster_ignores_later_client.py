"""A restored cluster learns nothing from a client that saw later steps after a reboot.

Promise: a cluster that is restored from a backup "finds out when a client or a node that saw the
later state contacts it. Every stream is then in doubt" (docs/recovery.md).

Trigger: the hosts have rebooted since the backup, before the client connected. The running model
gets `data_lost` for its own stream, but the cluster doubts no other. A consumer of another stream
goes on after the lost steps with no error. In the control only the nodes have restarted.
"""

from lab import THREE, Lab, declaration, error_of, expect, filled, shell, wait_until
from sluice.errors import DataLostError


def test_restored_cluster_ignores_later_client(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    wait_until(lambda: len(list(lab.folder.rglob("ledger.copy"))) == 3, "the ledger's copies")
    cluster.stop()
    for node in THREE:
        shell(f"cp -a {cluster.state_folder(node)} backup-{node}")
    for _ in range(5):
        cluster.kill(*THREE)
        if trigger:
            cluster.power_off(*THREE)
        cluster.start_all()
    for step in range(3):
        cluster.put(step, b"unread")
    model = cluster.connect().writer("model")
    model.put(0, filled(8), declaration(8))

    cluster.wipe(*THREE)
    shell(f"rm {cluster.folder}/cluster.founded*")
    for node in THREE:
        shell(f"cp -a backup-{node} {cluster.state_folder(node)}")
    cluster.start_all()
    assert isinstance(error_of(lambda: model.put(1, filled(8), declaration(8))), DataLostError)

    cluster.put(3, b"after the lost steps")
    told = cluster.sluice("next", "s", "--consumer", 0)
    expect(told.code == 6, f"steps 0 to 2 are lost in silence: {told}")
