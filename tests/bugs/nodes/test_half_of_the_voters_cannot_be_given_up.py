"""`recover --gone` goes on without two of four voters."""

from lab import Lab, expect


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
