"""With `--survive rack` and unequal racks, `--parity 2` on five hosts or more covers only one.

Right: on eight hosts in racks of 6, 1 and 1, a step outlasts the reboot of any two, as it does
without `--survive rack`, which is the control. Got: the cluster has three voters. When two of them
reboot, the ledger is salvaged, and every step in memory gives `data_lost`, though its stripes are
2+2 and the other hosts hold it. The status had said "protected" and "The loss of a rack is
covered". Only "one more" in place of "two" hints at it, and `host_exposure` is empty.

Cause: `LossesCovered` (src/core/cluster/domains.cpp) asks for a `Breadth` of five, in which a rack
counts for two hosts at most. `Balance::SeatsFor` (src/consensus/voters.cpp) then finds room for
four votes, and settles for three. So it is for any three racks of which two have one host.

The rule: a cluster that cannot give the cover that it was founded for is not called protected, or
at least says why and what to add; and the promise names the racks that two hosts need.
"""

from lab import MIB, Lab, expect, noise, open_bug

RACKS = "aaaaaabc"


@open_bug("unequal_racks_void_second_parity")
def test_unequal_racks_void_second_parity(lab: Lab, trigger: bool) -> None:
    survive = "rack" if trigger else "host"
    cluster = lab.nodes(len(RACKS), init=["--parity", 2, "--survive", survive])
    for node, rack in enumerate(RACKS):
        cluster.start(node, "--rack", rack)
    cluster.await_protected(len(RACKS))
    cluster.put(0, noise(MIB))
    status = cluster.await_protected()
    if status["host_exposure"]:
        return  # The operator has been warned.

    two = [node["id"] for node in status["nodes"] if node["voter"]][:2]
    cluster.power_off(*two)
    for node in two:
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])
    got = cluster.get(0)
    expect(got.out == noise(MIB), f"two hosts of eight have cost the step: {got.err}")
