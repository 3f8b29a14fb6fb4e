"""Nodes start with another boot id or /dev/shm, though their hosts have kept the memory."""

import random
import shutil
import subprocess
import time
import uuid

import pytest

from lab import THREE, Lab, Nodes, expect, run
from lab.cluster import Cluster
from lab.commands import SLUICE
from lab.flash import FLASH, put_backlog, unreadable
from lab.waiting import eventually


def draw_boot_id(lab: Lab) -> None:
    boot_id = lab.folder / f"boot-{uuid.uuid4()}"
    boot_id.write_text(f"{uuid.uuid4()}\n")
    run("mount", "--bind", boot_id, "/proc/sys/kernel/random/boot_id").must()


def cover_memory(cluster: Nodes, *nodes: int) -> None:
    for node in nodes:
        run("mount", "-t", "tmpfs", "private", cluster.memory_folder(node)).must()


def uncover_memory(cluster: Nodes, *nodes: int) -> None:
    for node in nodes:
        run("umount", cluster.memory_folder(node)).must()


def start(cluster: Nodes) -> None:
    for node in THREE:
        cluster.start(node)


def waits(cluster: Cluster) -> bool:
    status = cluster.await_status(lambda now: now["quorum"] or now["missing_nodes"])
    return not status["quorum"]


def test_new_boot_id_counts_as_reboot(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"kept")
    for _ in range(2):
        cluster.kill(*THREE)
        if trigger:
            draw_boot_id(lab)
        start(cluster)
        cluster.await_status(lambda now: now["quorum"])
    got = cluster.get(0)
    expect(got.out == b"kept", got)


def test_log_that_is_copied_back_after_a_reboot_is_not_trusted(lab: Lab) -> None:
    """The copy was made while the nodes ran, and lacks a step that no disk knows of either."""
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"first")
    folders = [*map(cluster.memory_folder, THREE), *map(cluster.state_folder, THREE)]
    cluster.pause(*THREE)
    for number, folder in enumerate(folders):
        run("cp", "-a", folder, lab.folder / f"saved-{number}").must()
    cluster.resume(*THREE)
    cluster.put(1, b"second")
    cluster.kill(*THREE)
    draw_boot_id(lab)
    for number, folder in enumerate(folders):
        shutil.rmtree(folder)
        run("cp", "-a", lab.folder / f"saved-{number}", folder).must()
    start(cluster)
    cluster.await_status(lambda now: now["quorum"])
    got = cluster.get(1, wait=5)
    expect(got.code == 6, got)


@pytest.mark.parametrize("killed", [False, True])
def test_private_shm_counts_as_reboot(lab: Lab, trigger: bool, killed: bool) -> None:
    """The nodes' memory is still on their hosts, but two starts do not see it."""
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"kept")
    covered = [node for node in THREE if trigger]
    end = (lambda: cluster.kill(*THREE)) if killed else cluster.stop
    end()
    cover_memory(cluster, *covered)
    for _ in range(2):
        start(cluster)
        expect(waits(cluster) == trigger, "it has given the memory up")
        end()
    uncover_memory(cluster, *covered)
    start(cluster)
    cluster.await_status(lambda now: now["quorum"])
    got = cluster.get(0)
    expect(got.out == b"kept", got)


def test_one_node_with_a_new_shm_is_rebuilt(lab: Lab) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"kept")
    for node in THREE:
        cluster.kill(node)
        cover_memory(cluster, node)
        cluster.start_all()
    expect(cluster.gives(0, b"kept"), "step 0 is gone")


@pytest.mark.parametrize("consent", ["recover", "in advance", "discard", "reboot"])
def test_memory_that_is_gone_costs_no_durable_step(lab: Lab, consent: str) -> None:
    cluster = lab.nodes(3, *FLASH, *(["--accept-loss-after", "1s"] * (consent == "in advance")))
    cluster.start_all()
    durable = put_backlog(cluster)
    cluster.kill(*THREE)
    cover_memory(cluster, *THREE)
    if consent == "reboot":
        draw_boot_id(lab)
    for node in THREE:
        cluster.start(node, flags=["--discard"] * (consent == "discard"))
    if consent == "recover":
        assert waits(cluster)
        told = cluster.sluice("recover")
        expect("--memory-dir" in told.err and "the steps in memory" in told.err, told)
        cluster.sluice("recover", "--accept-loss").must()
    cluster.await_status(lambda now: now["quorum"])
    expect(not unreadable(cluster, durable, wait=60), "durable steps are gone")

    cluster.power_off(*THREE)  # It now knows the new file system, and what is deleted there.
    start(cluster)
    expect(not waits(cluster), "it waits for memory that it has given up")


def test_next_job_awaits_no_memory_that_held_nothing(lab: Lab) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"read")
    cluster.release(0)
    cluster.stop()
    cover_memory(cluster, *THREE)
    start(cluster)
    expect(not waits(cluster), "it waits for memory that held no step")


def hide_memory_past_the_parity(lab: Lab, *options: str) -> tuple[Nodes, list[int], bytes]:
    """Four nodes with no vote are killed, and their memory is covered."""
    cluster = lab.nodes(9, *options)
    cluster.start_all()
    data = random.randbytes(8 << 20)
    cluster.put(0, data)
    hidden = [node["id"] for node in cluster.status()["nodes"] if not node["voter"]]
    cluster.kill(*hidden)
    cover_memory(cluster, *hidden)
    return cluster, hidden, data


def rejoin(cluster: Nodes, nodes: list[int]) -> None:
    for node in nodes:
        cluster.start(node)
    pids = {cluster.processes[node].pid for node in nodes}
    cluster.await_status(lambda now: pids <= {node["pid"] for node in now["nodes"] if node["up"]})


def test_unseen_memory_is_called_lost(lab: Lab) -> None:
    """The voters go on, so no salvage waits for it."""
    cluster, hidden, data = hide_memory_past_the_parity(lab)
    for _ in range(2):
        rejoin(cluster, hidden)
        got = cluster.get(0, wait=3)
        expect(got.code == 75, got.err)
        told = cluster.sluice("status").out.decode()
        expect("--memory-dir" in told and "has lost" not in told, told)
        cluster.kill(*hidden)
    uncover_memory(cluster, *hidden)
    rejoin(cluster, hidden)
    expect(cluster.gives(0, data), "step 0 is gone")
    cluster.await_protected(9)


@pytest.mark.parametrize("way", ["in advance", "reboot", "release"])
def test_unseen_memory_can_be_given_up(lab: Lab, way: str) -> None:
    options = ["--accept-loss-after", "1s"] * (way == "in advance")
    cluster, hidden, data = hide_memory_past_the_parity(lab, *options)
    rejoin(cluster, hidden)
    if way == "release":  # What is then really lost is called so.
        cluster.release(0).must()
        cluster.await_protected(9)
        cluster.put(1, data)
        cluster.power_off(*hidden)
    else:
        cluster.kill(*hidden)
    if way == "reboot":
        draw_boot_id(lab)
    rejoin(cluster, hidden)
    got = cluster.get(1 if way == "release" else 0)
    expect(got.code == 6, got.err)


@pytest.mark.parametrize("holders_live", [False, True])
def test_next_job_awaits_arena_that_ended_with_its_holder(lab: Lab, holders_live: bool) -> None:
    """Each job has a /dev/shm of its own, and the first ends with SIGKILL."""
    cluster = Cluster(lab.folder / "staging")

    def start_each(command: str, *options: str) -> list[subprocess.Popen[bytes]]:
        words = [str(SLUICE), command, "--dir", str(cluster.folder), "--run", "r", *options]
        return [
            subprocess.Popen(
                [*words, "--id", str(node), *["--host", f"h{node}"] * (command == "node")],
                start_new_session=True,
            )
            for node in THREE
        ]

    def start_job() -> list[subprocess.Popen[bytes]]:
        run("mount", "-t", "tmpfs", "job", "/dev/shm").must()
        time.sleep(1)  # A holder that lets go of a covered arena has then done so.
        sizes = ["--memory", "64MiB", "--flash", "0", "--threads", "1"]
        return start_each("node", "--nodes", "3", "--interface", "127.0.0.1", *sizes)

    nodes, holders = start_job(), start_each("discard-on-exit")
    cluster.await_protected(3)
    cluster.put(0, b"unread")
    records = [cluster.folder / f"node-{node}" / "node.json" for node in THREE]
    eventually(lambda: all("/proc/" in record.read_text() for record in records), 30)
    for process in nodes if holders_live else nodes + holders:
        process.kill()
        process.wait()
    start_job()
    expect(waits(cluster) == holders_live, "it waits only while the arenas exist")
