"""A voter that was given up, and wakes after its id has been reused, exits and ousts nobody.

Each time that the status says "protected", the leader's host is destroyed and replaced. In the
control the new nodes take fresh ids.
"""

import time

from lab import MIB, SLUICE, Lab, Network, Status, expect, noise

GONE = (2, 3, 4)
STEPS = range(4)
ROUNDS = 6


def test_given_up_voter_ousts_its_replacement(lab: Lab, trigger: bool) -> None:
    network = Network()
    cluster = lab.nodes(3, network=network)
    cluster.start_all()
    for node in (3, 4):
        cluster.start(node)
    cluster.await_status(lambda now: sum(node["voter"] for node in now["nodes"]) == 5)
    for node in (5, 6):
        cluster.start(node)
    cluster.await_protected(7)

    def start_on_new_host(node: int, host: int) -> None:
        lab.spawn(
            *(*network.on(host), SLUICE, "node", "--cluster", cluster.file, "--id", node),
            *("--host", f"h{host}", "--interface", network.address(host), "--threads", 1),
            *("--state-dir", f"state-{host}", "--memory-dir", f"/dev/shm/{host}"),
            *("--memory", "64MiB"),
        )

    cluster.pause(*GONE)
    cluster.sluice("recover", "--accept-loss", "--gone", ",".join(map(str, GONE))).must()
    cluster.start(7)
    cluster.await_status(lambda now: sum(node["voter"] for node in now["nodes"]) == 5)
    for node in (3, 4) if trigger else (8, 9):
        start_on_new_host(node, 10 + node)
    cluster.await_protected(7)
    for step in STEPS:
        cluster.put(step, noise(4 * MIB, step))
    cluster.resume(*GONE)

    def is_lost(status: Status) -> bool:
        return any(step["state"] == "lost" for step in status["buffers"])

    for _ in range(ROUNDS if trigger else 2):
        if not cluster.reaches(lambda now: now["protected"], 10 if trigger else 60):
            break  # The old voters' reports can keep it from ever saying so.
        leader = cluster.leader()
        if leader["host"] != f"h{leader['id']}":
            break
        time.sleep(6)  # The nodes close the links that are idle.
        cluster.wipe(leader["id"])
        time.sleep(3)
        cluster.start(leader["id"])
        if cluster.reaches(is_lost, 3):
            break
    hosts = {node["id"]: node["host"] for node in cluster.status()["nodes"]}
    for step in STEPS:
        got = cluster.get(step)
        expect(got.out == noise(4 * MIB, step), f"{got.err.strip()}. The nodes are on {hosts}")
    expect(not set(GONE) & set(cluster.running()), "voters that were given up are still running")
