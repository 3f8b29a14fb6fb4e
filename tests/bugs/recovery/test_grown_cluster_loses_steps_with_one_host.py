"""A cluster that began on two hosts and has grown to four still stripes by node, so the loss of one
host loses new steps.

Trigger: the operator adds hosts to a small cluster, or moves one to other hosts node by node, with
two nodes on a host. `status` names the four hosts and warns of nothing, and its JSON says
`protected`. Only its field `failure_domain` differs.
Cause: `Genesis` in src/core/membership/membership.cpp. `domains_are_hosts` is fixed when the
cluster is founded, and no join looks at it again.
"""

from lab import MIB, Lab, expect, noise, open_bug


@open_bug("grown_cluster_loses_steps_with_one_host")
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
