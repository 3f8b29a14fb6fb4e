"""A host that was replaced, and boots again before its network, never ousts its replacement.

The old nodes cannot ask at their start whether their ids are free. They must exit once they can,
and a change of leader must not let them in.
"""

import time

from lab import MIB, Lab, Network, Status, eventually, expect, noise

OLD = (5, 6)
STEPS = range(4)
ROUNDS = 3


def test_returning_host_ousts_its_replacement(lab: Lab, trigger: bool) -> None:
    network = Network()
    cluster = lab.nodes(5, network=network)
    cluster.start_all()
    for node in OLD:
        cluster.start(node)
    cluster.await_protected(7)
    for node in OLD:
        cluster.power_off(node)
        host = 10 + node
        lab.spawn(
            *(*network.on(host), cluster.program, "node", "--cluster", cluster.file, "--id", node),
            *("--host", f"h{host}", "--interface", network.address(host), "--threads", 1),
            *("--state-dir", f"state-{host}", "--memory-dir", f"/dev/shm/{host}"),
            *("--memory", "64MiB"),
        )
        cluster.await_status(
            lambda now: now["protected"] and now["nodes"][node]["host"] == f"h{host}"  # noqa: B023
        )
    for step in STEPS:
        cluster.put(step, noise(4 * MIB, step))

    if trigger:
        network.split(OLD, [*range(5), 15, 16])
    for node in OLD:
        cluster.start(node)
    eventually(lambda: not set(OLD) & set(cluster.running()), 4)
    if trigger:
        network.heal()

    def is_lost(status: Status) -> bool:
        return any(step["state"] == "lost" for step in status["buffers"])

    for _ in range(ROUNDS if trigger else 1):
        time.sleep(8)  # The nodes close the links that are idle.
        leader = cluster.leader()["id"]
        if leader in OLD:
            break
        cluster.kill(leader)
        cluster.start(leader)
        if cluster.reaches(is_lost, 8):
            break
    hosts = {node["id"]: node["host"] for node in cluster.status()["nodes"]}
    for step in STEPS:
        got = cluster.get(step)
        expect(got.out == noise(4 * MIB, step), f"{got.err.strip()}. The nodes are on {hosts}")
    expect(not set(OLD) & set(cluster.running()), "the old nodes have not been refused")
