"""A `Next` that a worker has abandoned at a cut-off node takes a step, which no worker ever gets.

Trigger: a waiting worker's link to its gateway is cut for some seconds, so it goes to another node.
Before the next step comes, the stream sees 64 other withdrawn opens: every `Next` of a worker that
ends in `not_yet` is one, and so is that of each other worker behind the same cut. The step is then
pinned for the live worker, which never hears of it. All workers stand by for ever, also once the
network is whole, and the step is never freed, until that process exits. One of two runs with random
cuts and polling workers hung so by itself, and none of six whose workers did not poll.
"""

from lab import Lab, declaration, error_of, eventually, expect, filled, wait_until
from lab.links import WORKERS_HOST, gateways_of_workers, routed_cluster

WORKER = """
    worker = client.worker("s", "g", timeout=None)
    print("joined")
    for step in worker:
        step.release()
"""


def test_abandoned_next_keeps_step_from_workers(lab: Lab, trigger: bool) -> None:
    cluster, network = routed_cluster(lab)
    client = cluster.connect()
    model = client.writer("s")
    worker = lab.rank(WORKER, *network.on(WORKERS_HOST))
    polling = client.worker("s", "g", timeout=0.01)
    error_of(client.worker("s", "g", timeout=1).next)  # By now the first worker waits.
    (gateway,) = gateways_of_workers(cluster, network)
    network.split([WORKERS_HOST], [gateway])
    wait_until(lambda: gateway not in gateways_of_workers(cluster, network), "another gateway")
    error_of(client.worker("s", "g", timeout=1).next)  # By now it waits there.
    for _ in range(70 if trigger else 0):
        error_of(polling.next)
    for step in range(20):
        model.put(step, filled(8), declaration(8))
    model.close()
    eventually(lambda: len(cluster.steps()) <= 1, 10)
    network.heal()
    ended = eventually(lambda: worker.poll() is not None, 30)
    expect(ended and not cluster.steps(), f"the worker hangs, and {cluster.steps()} is never done")
