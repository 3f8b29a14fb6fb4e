"""After a rack's loss the status says protected once repair has covered a host's loss.

Racks of 2, 2, 1 and 1 hosts have a full backlog, and lose the first. Some fragments are rebuilt
beside another of their stripe in rack b, since c and d have become full.
"""

from lab import Lab, expect, rack_backlogs


def test_crowded_rack_hides_cover_of_hosts(lab: Lab, trigger: bool) -> None:
    cluster = rack_backlogs.start(lab, "aabbcd")
    rack_backlogs.fall_behind(cluster, 1000 if trigger else 6)
    cluster.wipe(0, 1)
    cluster.await_status(
        lambda now: (
            now["nodes"][0]["state"] == now["nodes"][1]["state"] == "dead"
            and not any(step["absent_nodes"] for step in now["buffers"])
        )
    )
    is_protected = cluster.reaches(lambda now: now["protected"], 30)
    expect(is_protected, f"every fragment is rebuilt, but: {cluster.status()['host_exposure']}")
