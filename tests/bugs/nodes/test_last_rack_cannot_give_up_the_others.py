"""`recover --accept-loss --gone` goes on without two racks of three, as release 0.6.0 did.

Got: it says that "the removal of node 3 has yet to reach enough disks" until its time is up, exits
with 75, and leaves the gone nodes in the cluster file. The control has no `--survive rack`.

Cause: `Administration::GoOnWithout` waits for the removal to be on disk if two nodes are up. But
the disks go by racks (`DiskSpread`), and the two are in one, so that never comes.

Rule: wait for the disks only if the ledger says that those which are left can suffice.
"""

from lab import Lab, expect, open_bug

RACKS = "xxyyzz"


@open_bug("last_rack_cannot_give_up_the_others")
def test_last_rack_cannot_give_up_the_others(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(len(RACKS), init=["--survive", "rack" if trigger else "host"])
    for node, rack in enumerate(RACKS):
        cluster.start(node, "--rack", rack)
    cluster.await_protected(len(RACKS))
    cluster.wipe(0, 1, 2, 3)

    given_up = cluster.sluice("recover", "--accept-loss", "--gone", "0,1,2,3", "--wait", 25)
    expect(given_up.code == 0, given_up.err)
