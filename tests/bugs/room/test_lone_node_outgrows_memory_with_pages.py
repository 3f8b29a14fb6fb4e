"""A node that is alone on its host, beside hosts of many nodes, holds every page of every catalog.
It still stays within its --memory."""

from lab import MIB, Lab, expect
from lab.memory import fill_with_catalogs, memory_of


def test_lone_node_outgrows_memory_with_pages(lab: Lab, trigger: bool) -> None:
    hosts = [
        host
        for host, nodes in enumerate((12, 12, 1) if trigger else (9, 8, 8))
        for _ in range(nodes)
    ]
    cluster = lab.nodes(len(hosts))
    for node, host in enumerate(hosts):
        cluster.start(node, "--host", f"h{host}")
    cluster.await_protected(len(hosts))

    steps = fill_with_catalogs(cluster.connect(), "s")
    assert steps > 40, "the backlog is not deep"

    most = max(memory_of(cluster, node) for node in range(len(hosts)))
    expect(most <= 64 * MIB, f"behind {steps} steps, a node of 64 MiB takes {most // MIB} MiB")
