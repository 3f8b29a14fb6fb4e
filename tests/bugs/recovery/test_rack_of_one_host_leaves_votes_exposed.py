"""After a rack's loss, repair first restores protection against a host's (docs/cluster.md)."""

from lab import Lab, expect, open_bug


@open_bug("rack_of_one_host_leaves_votes_exposed")
def test_rack_of_one_host_leaves_votes_exposed(lab: Lab, trigger: bool) -> None:
    racks = "aabbc" if trigger else "aabbcc"
    cluster = lab.nodes(len(racks), init=["--survive", "rack"])
    for node, rack in enumerate(racks):
        cluster.start(node, "--rack", rack)
    cluster.await_status(lambda now: now["rack_protected"])
    cluster.wipe(0, 1)
    cluster.await_status(lambda now: all(node["state"] == "dead" for node in now["nodes"][:2]))
    cluster.await_status(lambda now: now["protected"] or "smallest rack" in now["host_exposure"])
    expect(cluster.reaches(lambda now: now["protected"], 10), "a host's loss is not covered")
