"""A node that is alone on its host, beside hosts of many nodes, takes far more than its --memory
behind a deep backlog.

Trigger: no fault. Five hosts or fewer have unlike numbers of nodes (here 12, 12 and 1, all of 64
MiB), and a reader falls behind until catalogs leave the ledger. Large attributes only make that
quick. The lone node then holds every page of every catalog in its memory folder: about 75 MiB with
its heap and arena, and 92 beside hosts of 16. Under a job's memory limit the kernel would kill it,
and the files would stay. A host whose other nodes have died or been drained is in the same place.
Cause: src/core/records/metadata.cpp. `PagesMetadata` charges each node for at most 10 / (number of
nodes) of a catalog, but src/core/catalogs/edition.cpp (`DrawMoreHolders`) deals each page to five
*domains*, or to all of fewer.
"""

from lab import MIB, Lab, expect, open_bug
from lab.memory import fill_with_catalogs, memory_of


@open_bug("lone_node_outgrows_memory_with_pages")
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
