"""A step that fills most of the cluster is admitted, and its put finds no room.

Trigger: a node is slow, and so shunned, during the put.
Cause: `Plan` in src/transfer/stripes/placer.cpp narrows the stripes to leave that node out,
although the step was admitted without the margin that narrow stripes need.
"""

import threading
import time

from lab import Lab, declaration, error_of, expect, filled


def test_shunned_node_strands_admitted_put(lab: Lab, trigger: bool) -> None:
    cluster, over = lab.nodes(5, "--memory", "128MiB"), threading.Event()
    cluster.start_all()
    # With its parity, a step takes 79% of four nodes.
    size = int(2.1 * cluster.status()["nodes"][0]["memory_capacity"])
    client = cluster.connect()
    model = client.writer("s")
    model.put(0, filled(size), declaration(size))
    client.reader("s", "g").release(0)
    cluster.kill(4)
    cluster.await_status(lambda now: now["nodes"][4]["state"] == "dead")

    def limp() -> None:
        while not over.wait(0.05):
            cluster.pause(3)
            time.sleep(0.05)
            cluster.resume(3)

    if trigger:
        threading.Thread(target=limp, daemon=True).start()
        cluster.reaches(lambda now: now["nodes"][3]["ailment"] != "none", 10)
    error = error_of(lambda: model.put(1, filled(size), declaration(size), timeout=15))
    over.set()
    expect(error is None, error)
