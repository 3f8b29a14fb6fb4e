"""Starts at which a node cannot see the data that its record names."""

import os
import shutil
import signal
from pathlib import Path

from operating import Process, SharedFolder, give_away, gives_all, spill, stop

from lab import MIB, SLUICE, Lab, expect, open_bug, run, wait_until


@open_bug("changed_owner_starts_empty")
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


@open_bug("purged_flash_never_used_again")
def test_purged_flash_never_used_again(lab: Lab) -> None:
    """A cleaner removes the empty flash folders of a stopped cluster with one step in memory."""
    scratch = lab.folder / "scratch"
    cluster = lab.up("--flash", "200MiB", "--flash-dir", scratch)
    cluster.put(0, b"only in memory")
    cluster.kill(how=signal.SIGTERM)
    for folder in scratch.iterdir():
        folder.rmdir()
    cluster.up()
    cluster.release(0).must()
    for step in range(1, 4):  # Memory holds one of them.
        put = cluster.try_put(step, os.urandom(20 * MIB), wait=15)
        expect(put.code == 0, put)


@open_bug("flash_moved_out_called_lost")
def test_flash_moved_out_called_lost(lab: Lab) -> None:
    """Flash is moved from the nodes' folders to a device, and the first `up` forgets to say so."""
    cluster = lab.up("--flash", "200MiB")
    steps = spill(cluster)
    device = lab.folder / "device"
    device.mkdir()
    for node in cluster.kill(how=signal.SIGTERM):
        shutil.move(node["data_dirs"][1], device)
    cluster.sluice("up", "--dir", cluster.folder)  # It may refuse.
    moved = cluster.sluice("up", "--dir", cluster.folder, "--flash-dir", device)
    expect(moved.code == 0 and gives_all(cluster, steps), moved)


@open_bug("holder_in_container_loses_arena")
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


def await_hold_or_refusal(holder: Process, arena: Path) -> None:
    wait_until(lambda: arena.is_symlink() or holder.poll() is not None, "the arena to be held")
