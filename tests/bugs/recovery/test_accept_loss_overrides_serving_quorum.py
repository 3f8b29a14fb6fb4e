"""An accepted loss never overrides voters that are only cut off, and serving."""

from lab import SLUICE, Lab, Network, eventually, expect, run

NODES, OPERATOR, MODEL = 11, 20, 21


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
