"""Makes the archives in stores/ of clusters that release 0.3.0 has salvaged:

SLUICE_BUILD=RELEASE/build tests/bugs/run.sh tests/bugs/upgrade/record_salvages.py

In each, "ocean" had 12 or 24 steps when the power failed, of which step 0 was released, and those
in ON_FLASH were on flash. All nodes' true folders are there, and any wrong ones.
"""

import signal

from stored_clusters import ON_FLASH, STEP_BYTES, move_in_nodes, pack, put, start_with_folders

from lab import Lab, Nodes
from lab.cluster import Status


def states(status: Status) -> dict[int, str]:
    return {step["step"]: step["state"] for step in status["buffers"] if step["stream"] == "ocean"}


def fill(cluster: Nodes, steps: int = 12) -> None:
    client = cluster.connect()
    for step in range(steps):
        put(client, "ocean", step)
    client.reader("ocean", "g").open(0).release()

    def spilled(status: Status) -> bool:
        flash = {step["step"]: step["flash_bytes"] for step in status["buffers"]}
        return all(flash[step] == max(flash.values()) > STEP_BYTES for step in ON_FLASH)

    cluster.await_status(spilled)
    client.rewind("other", 0)  # It waits for the disks.


def await_all(cluster: Nodes, state: str) -> None:
    cluster.await_status(
        lambda now: now["quorum"] and all(states(now).get(step) == state for step in ON_FLASH)
    )


def stop_and_pack(cluster: Nodes, name: str) -> None:
    print(cluster.sluice("status").text)
    cluster.kill(*cluster.running(), how=signal.SIGTERM)
    pack(f"0.3.0-{name}")


def leave_node_0_behind(cluster: Nodes) -> None:
    cluster.power_off(0)
    cluster.await_status(lambda now: now["nodes"][0]["state"] == "dead")


def test_record_a_reboot(lab: Lab) -> None:
    """The steps on flash were kept, and the stream has yet to be rewound."""
    cluster = move_in_nodes(lab, 3)
    cluster.start_all()
    fill(cluster)
    cluster.power_off(0, 1, 2)
    start_with_folders(cluster, [0, 1, 2])
    await_all(cluster, "ready")
    stop_and_pack(cluster, "rebooted")


def test_record_withheld_steps(lab: Lab) -> None:
    """Nodes 1 and 2 run in wrong folders. The first step on flash was aborted meanwhile."""
    cluster = move_in_nodes(lab, 3)
    cluster.start_all()
    fill(cluster)
    cluster.power_off(0, 1, 2)
    start_with_folders(cluster, [0], wrong=[1, 2])
    await_all(cluster, "lost")
    cluster.sluice("abort", "ocean", ON_FLASH[0]).must()
    put(cluster.connect(), "meanwhile", 0)
    stop_and_pack(cluster, "withheld")


def test_record_a_release_that_only_missing_disks_know(lab: Lab) -> None:
    """Node 0 was down when the second step on flash was released, so it withholds that too."""
    cluster = move_in_nodes(lab, 3)
    cluster.start_all()
    fill(cluster)
    leave_node_0_behind(cluster)
    cluster.connect().reader("ocean", "g").open(ON_FLASH[1]).release()
    cluster.power_off(1, 2)
    start_with_folders(cluster, [0], wrong=[1, 2])
    await_all(cluster, "lost")
    stop_and_pack(cluster, "released")


def test_record_steps_that_only_missing_disks_know(lab: Lab) -> None:
    """Node 0 was down when they were put. Two of the four wrong folders are then put right."""
    cluster = move_in_nodes(lab, 5)
    cluster.start_all()
    leave_node_0_behind(cluster)
    fill(cluster, 24)
    cluster.power_off(1, 2, 3, 4)
    start_with_folders(cluster, [0], wrong=[1, 2, 3, 4])
    assert not states(cluster.await_protected(5))
    stop_and_pack(cluster, "unknown")
    cluster.power_off(1, 2)
    start_with_folders(cluster, [0, 1, 2], wrong=[3, 4])
    await_all(cluster, "lost")
    stop_and_pack(cluster, "brought")


def test_record_two_histories(lab: Lab) -> None:
    """The true folders of nodes 1 and 2 were salvaged, and then node 0 with two wrong ones.

    The two have not met. The second aborted the first step on flash.
    """
    cluster = move_in_nodes(lab, 3)
    cluster.start_all()
    fill(cluster)
    leave_node_0_behind(cluster)
    cluster.connect().rewind("other", 0)  # So the disks know of the death.
    cluster.power_off(1, 2)
    start_with_folders(cluster, [1, 2])
    await_all(cluster, "ready")
    cluster.connect().rewind("other", 0)
    cluster.power_off(1, 2)
    start_with_folders(cluster, [0], wrong=[1, 2])
    await_all(cluster, "lost")
    cluster.sluice("abort", "ocean", ON_FLASH[0]).must()
    stop_and_pack(cluster, "rivals")
