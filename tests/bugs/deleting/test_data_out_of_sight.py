"""Starts at which a node cannot see the data that its record names."""

import os
import shutil
import signal
from pathlib import Path

from operating import Process, SharedFolder, give_away, gives_all, refuses, spill, stop

from lab import MIB, SLUICE, Lab, expect, run, wait_until


def test_changed_owner_starts_empty(lab: Lab) -> None:
    """The cluster's folder has passed to a new owner, who did not think of /dev/shm."""
    cluster = lab.up()
    data = os.urandom(MIB)
    cluster.put(0, data)
    memories = [Path(node["data_dirs"][0]) for node in cluster.kill(how=signal.SIGTERM)]
    for memory in memories:
        give_away(memory)
    cluster.sluice("up", "--dir", cluster.folder)  # It may refuse.
    run("chown", "-R", os.geteuid(), *memories).must()
    cluster.up()
    cluster.kill(how=signal.SIGTERM)
    cluster.up()
    expect(cluster.gives(0, data), "the nodes took another user's memory for none")


def test_down_doubts_memory_that_is_another_users(lab: Lab) -> None:
    """The nodes were killed, so their copies on disk need not name the step."""
    cluster = lab.up()
    cluster.put(0, b"kept")
    for node in cluster.kill():
        give_away(Path(node["data_dirs"][0]))
    expect(cluster.sluice("down", "--dir", cluster.folder).code == 1, "it took them for empty")


def test_purged_flash_never_used_again(lab: Lab) -> None:
    """A cleaner removes the unused flash folders of a stopped cluster with one step in memory."""
    scratch = lab.folder / "scratch"
    cluster = lab.up("--flash", "200MiB", "--flash-dir", scratch)
    cluster.put(0, b"only in memory")
    cluster.kill(how=signal.SIGTERM)
    for folder in scratch.iterdir():
        (folder / "history").unlink()
        folder.rmdir()
    cluster.up()
    cluster.release(0).must()
    for step in range(1, 4):  # Memory holds one of them.
        put = cluster.try_put(step, os.urandom(20 * MIB), wait=15)
        expect(put.code == 0, put)


def test_purged_flash_is_awaited_until_its_steps_are_released(lab: Lab) -> None:
    """It may only have been moved."""
    scratch = lab.folder / "scratch"
    cluster = lab.up("--flash", "200MiB", "--flash-dir", scratch)
    steps = spill(cluster)
    cluster.kill(how=signal.SIGTERM)
    shutil.rmtree(scratch)
    cluster.up()
    expect(cluster.get(min(steps), wait=3).code == 75, "it was given up while steps needed it")
    expect(all("is missing" in node["folder_trouble"] for node in cluster.nodes()), "no cause")
    for step in cluster.steps():
        cluster.release(step).must()
    expect(cluster.reaches(lambda status: status["protected"]), "it is awaited for ever")
    expect(len(list(scratch.glob("*"))) == 3, "the nodes have no flash")


def test_flash_moved_out_called_lost(lab: Lab) -> None:
    """Flash is moved from the nodes' folders to a device, and the first `up` forgets to say so."""
    cluster = lab.up("--flash", "200MiB")
    steps = spill(cluster)
    device = lab.folder / "device"
    device.mkdir()
    for node in cluster.kill(how=signal.SIGTERM):
        shutil.move(node["data_dirs"][1], device)
    cluster.sluice("up", "--dir", cluster.folder, "--wait", 5)
    cluster.await_status(lambda status: any(step["state"] == "lost" for step in status["buffers"]))
    moved = cluster.sluice("up", "--dir", cluster.folder, "--flash-dir", device)
    moved.must()
    expect(gives_all(cluster, steps), "the moved flash was not taken back")
    expect(cluster.reaches(lambda status: status["protected"], 20), "readable steps are still lost")


def test_holder_in_container_loses_arena(lab: Lab) -> None:
    """`discard-on-exit` has process ids of its own, as a job step in a container may."""
    cluster = SharedFolder(lab)
    container = ["unshare", "--pid", "--fork", "--mount-proc"]
    command = [*container, SLUICE, "discard-on-exit", "--dir", cluster.folder, "--run", "1"]
    holders = [lab.spawn(*command, "--id", node) for node in range(3)]
    nodes = cluster.start()
    data = os.urandom(MIB)
    cluster.put(0, data)
    for holder, node in zip(holders, cluster.status()["nodes"], strict=True):
        await_hold_or_refusal(holder, Path(node["data_dirs"][0]) / "arena")
    stop(nodes)
    cluster.start()
    expect(cluster.gives(0, data), "the nodes came back empty while their job still ran")


def test_a_node_in_a_container_leaves_a_held_arena_alone(lab: Lab) -> None:
    """It is started again where the holder's process cannot be seen."""
    cluster = SharedFolder(lab)
    place = ["--dir", cluster.folder, "--run", "1", "--id", 0]
    holder = lab.spawn(SLUICE, "discard-on-exit", *place)
    nodes = cluster.start()
    arena = Path(cluster.status()["nodes"][0]["data_dirs"][0]) / "arena"
    await_hold_or_refusal(holder, arena)
    stop(nodes[:1])
    container = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    node = lab.spawn(*container, SLUICE, "node", *place, "--nodes", 3, "--interface", "127.0.0.1")
    expect(refuses(node) and arena.is_symlink(), "it started with an empty arena")


def await_hold_or_refusal(holder: Process, arena: Path) -> None:
    wait_until(lambda: arena.is_symlink() or holder.poll() is not None, "the arena to be held")
