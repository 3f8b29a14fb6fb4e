"""Starts, restarts and repairs of nodes that hold much. measure_full_nodes.py times them."""

import contextlib
import itertools
import shutil
from pathlib import Path

from full_site import SMALL_FRAGMENTS, FullSite, Turns

from lab import MIB, Lab, Nodes, declaration, eventually, expect, filled, noise, shell

GIB = 1024 * MIB


def arena_of(cluster: Nodes, node: int) -> Path:
    return Path(cluster.status()["nodes"][node]["data_dirs"][0]) / "arena"


def allocated(arena: Path) -> int:
    return arena.stat().st_blocks * 512


def test_a_growing_arena_outlasts_a_full_memory_folder(lab: Lab) -> None:
    """The folder fills up after the node has started, and before it has all of its arena."""
    device = lab.tmpfs("memory", "1400m")
    cluster = lab.nodes(3, "--memory", "1300MiB", "--threads", 2)
    cluster.start(0, "--memory-dir", device)
    assert eventually(lambda: any(allocated(one) >= GIB for one in device.glob("*/arena")))
    with (device / "ballast").open("wb", 0) as ballast:
        with contextlib.suppress(OSError):
            while ballast.write(bytes(MIB)):
                pass
        ballast.truncate(ballast.tell() - 8 * MIB)
    cluster.start_all()
    arena = arena_of(cluster, 0)
    expect(allocated(arena) < arena.stat().st_size, "it allocated all before it served")

    data, steps = noise(300 * MIB), 3
    for step in range(steps):
        cluster.put(step, data)
    while cluster.try_put(steps, data, wait=3).code == 0:
        steps += 1
    expect(cluster.running() == [0, 1, 2], "a node has died")
    (device / "ballast").unlink()
    expect(eventually(lambda: allocated(arena) == arena.stat().st_size), "it does not grow")
    expect(all(cluster.gives(step, data) for step in range(steps)), "a step is wrong")


def test_growing_arenas_starve_the_logs(lab: Lab) -> None:
    """Each node finds room as it starts, since none grows before the cluster is founded."""
    shell("mount -o remount,size=3500m /dev/shm")
    cluster = lab.nodes(3, "--memory", "1300MiB", "--threads", 2)
    cluster.start_all()
    assert eventually(lambda: shutil.disk_usage("/dev/shm").free < 32 * MIB)
    declared = declaration(1, queue_limit=0)
    writer, steps = cluster.connect().writer("s", participant=0), 5000
    for step in range(steps):
        writer.put(step, filled(1), declared)
    cluster.kill(0, 1, 2)
    cluster.start_all()
    expect(len(cluster.steps()) == steps, f"only {len(cluster.steps())} steps are left")
    logs = "".join(cluster.log_file(node).read_text() for node in range(3))
    expect("No space left" not in logs, "a log had no room")
    expect("--memory-dir is full" in logs, "no node says that it runs with less")


def test_no_restart_in_a_full_memory_folder(lab: Lab) -> None:
    shell("mount -o remount,size=256m /dev/shm")
    cluster = lab.nodes(3)
    cluster.start_all()
    data = noise(MIB)
    cluster.put(0, data)
    cluster.kill(0, 1, 2)
    shell("! cat /dev/zero >/dev/shm/ballast")
    for node in range(3):
        cluster.start(node)
    expect(cluster.gives(0, data), f"nodes {cluster.running()} run, and do not give the step")


def test_protected_without_logs(lab: Lab) -> None:
    shell("mount -o remount,size=256m /dev/shm")
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.await_protected(3)
    writer = cluster.connect().writer("s", participant=0)
    declared, steps = declaration(1, queue_limit=0), itertools.count()
    writer.put(next(steps), filled(1), declared)
    logs = list(Path("/dev/shm").rglob("ledger.log"))
    assert len(logs) == 3
    # A log that moves to disk frees room, which this takes again.
    ballast = lab.spawn("sh", "-c", "exec 2>&-; while :; do printf %4096s >>/dev/shm/ballast; done")

    def all_have_moved() -> bool:
        for _ in range(10):
            writer.put(next(steps), filled(1), declared)
        return not any(log.exists() for log in logs)

    expect(eventually(all_have_moved), "puts have stopped, or a log is still in memory")
    expect(not cluster.status()["buffers"][0]["stranded"], "a step is said to be unreadable")
    ballast.kill()
    ballast.wait()
    Path("/dev/shm/ballast").unlink()
    expect(eventually(lambda: all(log.exists() for log in logs)), "a log has not come back")
    cluster.await_protected(3)
    cluster.kill(0, 1, 2)
    cluster.start_all()
    expect(len(cluster.steps()) == next(steps), "it was protected, and has lost steps")


def test_damage_to_a_stopped_node_is_mended_before_it_protects(lab: Lab) -> None:
    site = FullSite(lab, [256 * MIB] * 3)
    site.fill(192 * MIB, 6)
    arena = arena_of(site.cluster, 0)
    site.cluster.kill(0)
    with arena.open("r+b") as file:
        for offset in range(8 * MIB, 88 * MIB, 4 * MIB):
            file.seek(offset)
            file.write(b"damage")
    site.cluster.start(0)
    repaired = site.await_protected()["nodes"][0]["repaired_bytes"]
    site.cluster.wipe(1)
    expect(repaired > 0, "nothing was found")
    site.check()


def test_wiped_node_repairs_alone(lab: Lab) -> None:
    site = FullSite(lab, [96 * MIB] * 6, SMALL_FRAGMENTS)
    site.fill(96 * MIB, 3)
    site.cluster.wipe(5)
    site.cluster.start(5)
    done = [node["repaired_bytes"] for node in site.await_protected()["nodes"]]
    expect(max(done) < sum(done) / 2, f"the nodes have rebuilt {done}")
    site.cluster.wipe(0)
    site.check()


def test_repair_blocks_control_thread(lab: Lab) -> None:
    turns = Turns(lab)
    site = FullSite(lab, [512 * MIB] * 10, SMALL_FRAGMENTS)
    site.fill(2 * GIB, 4)
    turns.begin()
    site.cluster.wipe(9)
    site.await_protected()
    expect(turns.milliseconds()[0] < 20, f"turns took {turns.milliseconds()[:5]} ms")
    site.check()
