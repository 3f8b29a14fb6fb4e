"""A replaced node that starts before its network is up later ousts the live node that has its id.

Two added hosts fail, one after the other, and new hosts take their ids ("an `--id` that no running
node has"). Later the old hosts boot again, and their nodes start a few seconds before their switch
does. Then the leader's process is restarted, with all its data. A pause of 1 s does as well.

Right: the old nodes are refused with "node 5 is already running". So they are if their network is
up at their start, which is the control. Got: they run on beside their replacements, which the
status then mostly calls `recovering`. At the change of leader both are fed the ledger, and join in
the places of the live nodes, which exit with 0. Every step gives `data_lost`, though no host that
held a part of one has failed.

Cause: `CheckIdIsFree` (src/launch/succession.cpp) asks once, for 1 s, and takes no answer for
"free". After that `Enrolment::Tick` (src/node/replication/enrolment.cpp) proposes a `Join` that
replaces whichever process has the id, also one that the leader hears at that moment. Meanwhile the
two share one address in their peers' tables (`Peers::Learn`, src/node/replication/peers.cpp).

The rule: no process joins in the place of another that is still heard from. The one that came last
exits, whenever it finds that out.
"""

import time

from lab import MIB, Lab, Network, Status, eventually, expect, noise, open_bug

OLD = (5, 6)
STEPS = range(4)
ROUNDS = 3


@open_bug("returning_host_ousts_its_replacement")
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
        (leader,) = (node["id"] for node in cluster.status()["nodes"] if node["leader"])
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
