"""`recover --gone` goes on without two racks of three."""

from lab import Lab, expect

RACKS = "xxyyzz"


def test_last_rack_cannot_give_up_the_others(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(len(RACKS), init=["--survive", "rack" if trigger else "host"])
    for node, rack in enumerate(RACKS):
        cluster.start(node, "--rack", rack)
    cluster.await_protected(len(RACKS))
    cluster.wipe(0, 1, 2, 3)

    given_up = cluster.sluice("recover", "--accept-loss", "--gone", "0,1,2,3", "--wait", 25)
    expect(given_up.code == 0, given_up.err)
