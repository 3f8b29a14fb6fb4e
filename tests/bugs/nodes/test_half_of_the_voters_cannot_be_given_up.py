"""`recover --accept-loss --gone` goes on without two hosts of four, as release 0.6.0 did.

Got: it says "the ledger's voters are choosing a leader" until its time is up, however often it is
run, and the cluster never has a quorum again. The control gives up three hosts of the four.

Cause: four hosts have four voters. With two of them gone, `Refounding::Quorate` finds
2 + 0 + 1 <= 3, so the group is refounded in place of a salvage. But the new group keeps the seats
of the gone, and two of four can elect nobody.

Rule: refound without gone voters only if those that answer are a majority. Otherwise salvage.
"""

from lab import Lab, expect, open_bug


@open_bug("half_of_the_voters_cannot_be_given_up")
def test_half_of_the_voters_cannot_be_given_up(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(4)
    cluster.start_all()
    cluster.await_status(lambda now: all(node["voter"] for node in now["nodes"]))
    gone = (0, 1) if trigger else (0, 1, 2)
    cluster.wipe(*gone)

    named = ",".join(map(str, gone))
    given_up = cluster.sluice("recover", "--accept-loss", "--gone", named, "--wait", 25)
    expect(given_up.code == 0, given_up.err)
    expect(cluster.status()["quorum"], "the cluster has no quorum")
