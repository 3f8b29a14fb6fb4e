"""The loss of one host or rack stops a healthy cluster, if a node has just been added.

Promise: nodes can be added live, and the loss of one host, or with `--survive rack` of one rack,
costs no acknowledged put and no quorum.

Three sites have 2, 1 and 1 nodes, and three votes. A fifth node joins the second. The first site's
spare node gets a vote at once, and the newcomer only when its joining is on disk. In between, the
first site has two of four votes. That lasted 130 ms with ordinary disks; here a sync takes 400 ms.
If that site is lost then, no call works until it returns or an operator gives it up. The same
passage follows each return of a dead node.

Cause: `Steering::GoalFor` (src/consensus/steering.cpp) counts the seats by the nodes that are fit,
and `Grow` begins to fill them though only four are available. Even with five at hand, votes change
one by one, and `Refounding::Quorate` asks for three of four.

Rule: no set of voters, even in passing, needs one site for its quorum. Begin to grow only once both
newcomers have caught up, and let two of four logs in two sites refound, as the other two can
neither commit nor refound alone. Or change both votes in one joint step.
"""

import pytest

from lab import ROOT, Lab, eventually, expect, noise, open_bug, run

SITES = "abcab"
FIRST_SITE = (0, 3)
DATA = noise(1 << 20)


@open_bug("fourth_vote_exposes_one_site", by_chance=True)
@pytest.mark.parametrize("unit", ["host", "rack"])
def test_fourth_vote_exposes_one_site(
    lab: Lab, trigger: bool, unit: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    run("cc", "-shared", "-fPIC", ROOT / "tests/bugs/lab/stalls.c", "-o", "stalls.so").must()
    cluster = lab.nodes(3, init=["--survive", unit])

    def start(node: int) -> None:
        with monkeypatch.context() as slow:
            slow.setenv("LD_PRELOAD", str(lab.folder / "stalls.so"))
            slow.setenv("STALL_SYNC_MS", "400")
            cluster.start(node, f"--{unit}", SITES[node])

    for node in range(4):
        start(node)
    cluster.await_protected(4)
    cluster.put(0, DATA)
    client = cluster.connect()

    start(4)
    votes = 4 if trigger else 5
    assert eventually(lambda: sum(node.voter for node in client.status().nodes) >= votes)
    cluster.wipe(*FIRST_SITE)

    got = cluster.get(0, wait=15)
    expect(got.out == DATA, f"{got.err}{cluster.status()['awaiting']}")
