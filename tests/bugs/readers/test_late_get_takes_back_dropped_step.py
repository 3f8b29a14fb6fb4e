"""A get that the network held back pins a step that its worker has dropped, so no worker gets it.

Trigger: a worker's link to its gateway is cut for some seconds during a get. It repeats the get
through another node, and then drops the step while the other workers are busy. When the link
returns, TCP delivers the first request. From then on the step belongs to a live worker that has no
handle of it, and the others stand by for ever, until that process exits.
"""

from lab import Lab, declaration, error_of, eventually, expect, filled
from lab.links import WORKERS_HOST, gateways_of_workers, routed_cluster

WORKER = """
    step = client.worker("s", "g").next()
    print("opened")
    input()
    step["a"][:]
    step.unpin()
    print("dropped")
    input()
"""


def test_late_get_takes_back_dropped_step(lab: Lab, trigger: bool) -> None:
    cluster, network = routed_cluster(lab)
    client = cluster.connect()
    with client.writer("s") as model:
        model.put(0, filled(8), declaration(8))
    first = lab.rank(WORKER, *network.on(WORKERS_HOST))
    assert first.stdin
    assert first.stdout
    (gateway,) = gateways_of_workers(cluster, network)
    if trigger:
        network.split([WORKERS_HOST], [gateway])
    first.stdin.write(b"\n")
    first.stdin.flush()
    assert first.stdout.readline() == b"dropped\n"
    if trigger:
        network.heal()
    cluster.await_status(lambda _: True)
    eventually(lambda: cluster.status()["buffers"][0]["state"] == "reading", 10)  # TCP's next try.
    error = error_of(client.worker("s", "g", timeout=20).next)
    expect(error is None, f"the dropped step does not go to another worker: {error}")
