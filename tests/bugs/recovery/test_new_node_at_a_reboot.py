"""The leader's two followers lose power, and one its disk, just as a new node asks to join."""

import time

import pytest

from lab import MIB, Lab, Nodes, Status, expect, noise

FOUNDERS = (0, 1, 2)
NEW = 3
ON_FLASH = 10
ATTEMPTS = 5
STEP = noise(4 * MIB)


def with_a_step_on_flash(lab: Lab, name: str = "cluster") -> Nodes:
    cluster = lab.nodes(len(FOUNDERS), "--flash", "400MiB", name=name)
    cluster.start_all()
    for step in range(30):
        cluster.put(step, STEP)
    cluster.await_status(lambda now: now["buffers"][ON_FLASH]["durable"])
    return cluster


def start_and_hold(cluster: Nodes, node: int) -> None:
    """Pauses it in the 50 ms or so between writing its record and asking to join."""
    cluster.start(node)
    while not (cluster.state_folder(node) / "node.json").exists():
        assert node in cluster.running()
        time.sleep(0.001)
    cluster.pause(node)


def reboot_followers(cluster: Nodes, new_node: bool) -> Status:
    """Returns once the cluster serves, or says that it waits for folders."""
    (leader,) = (node["id"] for node in cluster.await_protected(3)["nodes"] if node["leader"])
    rebooted, wiped = (node for node in FOUNDERS if node != leader)
    if new_node:
        start_and_hold(cluster, NEW)
    cluster.pause(rebooted, wiped)
    if new_node:
        cluster.resume(NEW)  # The leader logs its join, and cannot commit it.
    time.sleep(1)  # Longer than it leads without its followers.
    cluster.power_off(rebooted)
    cluster.wipe(wiped)
    cluster.start(rebooted)
    cluster.start(wiped)
    return cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])


def join(cluster: Nodes) -> None:
    """It may never be protected, as the power cut can cost a step that was being spilled."""
    cluster.start(NEW)
    await_joined(cluster)


def await_joined(cluster: Nodes) -> None:
    cluster.await_status(lambda now: any(one["id"] == NEW and one["up"] for one in now["nodes"]))


@pytest.mark.parametrize("attempt", range(ATTEMPTS))
def test_new_node_counts_as_missing_folder(lab: Lab, attempt: int) -> None:
    """The parity covers one lost disk, so the cluster goes on without an operator.

    The join must reach the leader before it steps down, so several clusters try."""
    cluster = with_a_step_on_flash(lab, f"cluster-{attempt}")
    status = reboot_followers(cluster, new_node=True)
    expect(status["quorum"], status["awaiting"])
    expect(cluster.gives(ON_FLASH, STEP), "a step on flash is gone")
    await_joined(cluster)


def test_a_new_node_that_starts_after_the_salvage_holds_nothing_up(lab: Lab) -> None:
    cluster = with_a_step_on_flash(lab)
    expect(reboot_followers(cluster, new_node=False)["quorum"], "it waits for an operator")
    join(cluster)
    expect(cluster.gives(ON_FLASH, STEP), "a step on flash is gone")
