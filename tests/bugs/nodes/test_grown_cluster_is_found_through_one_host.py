"""A cluster that began on one host, and has grown to four, no longer depends on the first.

New clients find it without that host, and empty nodes in that host's place do not found another.
"""

import shutil
import time

from lab import Lab, Network, Nodes, Status, expect, noise

FIRST_HOST = (0, 1, 2)
ALL = range(9)
DATA = noise(1 << 20)


def covers_a_host(status: Status) -> bool:
    hosts = status["failure_domain"] == "host"
    return bool(hosts and status["protected"] and len(status["nodes"]) == len(ALL))


def grow(cluster: Nodes, *first_hosts_options: object) -> bool:
    """Returns whether the cluster comes to claim that it covers a host's loss."""
    for node in FIRST_HOST:
        cluster.start(node, "--host", "a", *first_hosts_options)
    cluster.await_protected(len(FIRST_HOST))
    for node in ALL[len(FIRST_HOST) :]:
        cluster.start(node, "--host", "bcd"[node % 3])
    cluster.await_status(lambda now: sum(n["state"] == "up" for n in now["nodes"]) == len(ALL))
    cluster.put(0, DATA)
    return cluster.reaches(covers_a_host, 20)


def test_grown_cluster_is_found_through_one_host(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(len(FIRST_HOST))
    if not grow(cluster):
        assert cluster.status()["host_exposure"]
        return
    cluster.wipe(*(FIRST_HOST if trigger else (3, 6)))
    got = cluster.get(0, wait=10)
    expect(got.out == DATA, got.err)


def test_new_first_host_founds_a_second_cluster(lab: Lab, trigger: bool) -> None:
    network = Network()
    cluster = lab.nodes(len(FIRST_HOST), network=network)
    own_copy = lab.folder / "copy-of-a"
    shutil.copytree(cluster.folder, own_copy)
    if not grow(cluster, "--cluster", own_copy / cluster.file.name):
        assert cluster.status()["host_exposure"]
        return
    founding = cluster.status()["founding"]

    cluster.wipe(*FIRST_HOST)
    shutil.rmtree(own_copy)
    shutil.copytree(cluster.folder, own_copy, ignore=shutil.ignore_patterns("cluster.founded*"))
    if trigger:
        network.split(FIRST_HOST, ALL[len(FIRST_HOST) :])
    for node in FIRST_HOST:
        cluster.start(node)
    if trigger:
        time.sleep(3)  # The length of the fault.
        network.heal()

    status = cluster.await_status(lambda now: now["quorum"])
    expect(
        status["founding"] == founding,
        f"clients meet another cluster, with the steps {status['buffers']}, which is "
        f"protected: {status['protected']}. Other bytes for step 0 exit with "
        f"{cluster.try_put(0, noise(len(DATA), 1), wait=5).code}",
    )
    expect(cluster.gives(0, DATA), "step 0 is gone")
