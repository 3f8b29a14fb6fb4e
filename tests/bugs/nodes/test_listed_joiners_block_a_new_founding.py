"""The founders of a cluster that had grown can start anew on cleared disks, with consent."""

from lab import Lab, expect

FOUNDERS = (0, 1, 2)
JOINERS = (3, 4)


def test_listed_joiners_block_a_new_founding(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(len(FOUNDERS))
    for node in FOUNDERS:
        cluster.start(node, "--host", "a")
    cluster.await_protected(3)
    for node in JOINERS:
        cluster.start(node, "--host", f"h{node}" if trigger else "a")
    cluster.await_protected(5)
    cluster.stop()
    cluster.wipe(*FOUNDERS, *JOINERS)

    for node in FOUNDERS:
        cluster.start(node)
    cluster.reaches(lambda now: now["quorum"] or "--accept-loss" in now["awaiting"], 10)
    accepted = cluster.sluice("recover", "--accept-loss", "--wait", 15)
    expect(accepted.code == 0, accepted.err)
    cluster.put(0, b"new")
