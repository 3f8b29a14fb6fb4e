"""A cluster that has grown from two hosts to four survives the loss of one."""

from lab import MIB, Lab, expect, noise


def test_grown_cluster_loses_steps_with_one_host(lab: Lab, trigger: bool) -> None:
    hosts = "aabbccdd"
    founders = 4 if trigger else 8
    cluster = lab.nodes(founders)
    for node, host in enumerate(hosts):
        cluster.start(node, "--host", host)
        if node + 1 in (founders, len(hosts)):
            cluster.await_protected(node + 1)
    cluster.put(0, noise(4 * MIB))

    cluster.wipe(4, 5)
    expect(cluster.gives(0, noise(4 * MIB), wait=15), "the step is lost with host c")
