"""The founders of a cluster that had grown start anew on cleared disks, as on release 0.6.0.

A job had added two hosts to its first. The next job uses the same cluster file, without those. Got:
"the cluster starts once all its nodes are running; waiting for node 3, 4", which `recover
--accept-loss` does not end. In 0.6.0 the status advised that command, and it worked. The control
adds the two nodes on the first host, so that no node rewrites the list.

Cause: `ContactList` has put the joiners in the file, and `Enrolment::Lacking` is empty while any
contact is absent, so no consent is asked for or taken.

Rule: a node that the operator has not listed never stops a founding that the operator consents to.
"""

from lab import Lab, expect, open_bug

FOUNDERS = (0, 1, 2)
JOINERS = (3, 4)


@open_bug("listed_joiners_block_a_new_founding")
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
