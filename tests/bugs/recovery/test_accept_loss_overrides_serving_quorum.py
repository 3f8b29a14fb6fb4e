"""`recover --accept-loss` founds a second cluster beside one that has a quorum and is serving. When
they meet, all steps of the first go, and a stream that it took meanwhile reads as `not_yet`.

Trigger: a partition leaves all voters on the side with fewer nodes, as when the switch of the first
rack fails: the voters are the lowest ids. An operator on the larger side follows the advice of
`status`. No node has lost memory or a disk.
Cause: src/consensus/canvass.h. MostAnswer takes a majority of the nodes as proof that the silent
ones cannot be serving, but serving takes only a majority of the three to five voters.
"""

from lab import SLUICE, Lab, Network, eventually, expect, open_bug, run

NODES, OPERATOR, MODEL = 11, 20, 21


@open_bug("accept_loss_overrides_serving_quorum")
def test_accept_loss_overrides_serving_quorum(lab: Lab, trigger: bool) -> None:
    network = Network()
    cluster = lab.nodes(NODES, network=network)
    cluster.start_all()
    rack = [node["id"] for node in cluster.status()["nodes"] if node["voter"]]
    rest = [node for node in range(NODES) if node not in rack]
    operator, model = ([*network.on(host), SLUICE] for host in (OPERATOR, MODEL))
    network.split([*rack, MODEL], [*rest, OPERATOR])

    def put(stream: str) -> None:
        size = ["--bytes", 4, "--participants", 1, "--consumers", 1]
        run(*model, "declare", stream, 0, *size).must()
        run(*model, "put", stream, 0, "--participant", 0, "--offset", 0, "-", stdin=b"kept").must()

    put("before")
    eventually(lambda: "--accept-loss" in run(*operator, "recover").err, 20)
    if trigger:
        run(*operator, "recover", "--accept-loss", "--wait", 20)
    put("after")
    network.heal()
    cluster.await_protected(NODES)

    got = [cluster.get(0, stream, wait=5) for stream in ("before", "after")]
    expect(all(one.out == b"kept" for one in got), f"the cluster had a quorum all along: {got}")
