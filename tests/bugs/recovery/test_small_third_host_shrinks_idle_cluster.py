"""A node that is added on a third host between two runs does not shrink the cluster's room."""

from lab import MIB, Lab, expect, noise


def test_small_third_host_shrinks_idle_cluster(lab: Lab, trigger: bool) -> None:
    cluster, data = lab.nodes(8), noise(100 * MIB, 1)
    for node, host in enumerate("aaaabbbb"):
        cluster.start(node, "--host", host)
    cluster.await_protected(8)
    print(cluster.sluice("status").text)
    cluster.start(8, "--host", "c" if trigger else "b")
    cluster.await_status(lambda now: sum(node["state"] == "up" for node in now["nodes"]) == 9)
    cluster.reaches(lambda now: now["protected"], 10)
    print(cluster.sluice("status").text)
    put = cluster.try_put(0, data, wait=30)
    expect(put.code == 0, f"with one more node, a step no longer fits: {put}")
