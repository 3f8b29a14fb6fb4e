"""If all nodes come back under one host name, they join, and the cluster then serves nothing. Gets
blame a full or failing disk, and a put of three bytes "can never fit".

Trigger: a cluster that began on three hosts is restarted with `--host RACK`, as the manual
suggests, and all of its hosts are in one rack. Or its folders are moved to one machine to be read.
No log and no line of `status` names the cause. The right names mend it.
Cause: `DomainFor` in src/core/membership/membership.cpp. `domains_are_hosts` is fixed at the
founding, and a Join may leave fewer domains than a stripe or the ledger's copies need. SafelyOnDisk
(src/core/cluster/disk_copies.cpp) then waits for a second domain for ever. Drain has the check.
"""

from lab import THREE, Lab, Status, eventually, expect, open_bug
from lab.flash import FLASH, put_backlog, unreadable


@open_bug("one_host_name_stops_the_cluster")
def test_one_host_name_stops_the_cluster(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    durable = put_backlog(cluster)

    cluster.power_off(*THREE)
    for node in THREE:
        cluster.start(node, "--host", "rack" if trigger else f"rack-{node}")

    def joined(status: Status) -> bool:
        return status["quorum"] and all("rack" in node["host"] for node in status["nodes"])

    def one_refuses() -> bool:
        return len(cluster.running()) < 3

    assert eventually(lambda: one_refuses() or cluster.reaches(joined, 1))
    put = cluster.try_put(0, b"abc", stream="new", wait=10)
    gone = unreadable(cluster, durable[:2], wait=10)
    expect(one_refuses() or (put.code == 0 and not gone), f"steps {gone} cannot be read, and {put}")
