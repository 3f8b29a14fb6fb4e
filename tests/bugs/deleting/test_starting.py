"""A node that cannot find its data does not take that for proof that there is none."""

import json
import os
import shutil
import signal
import time
from pathlib import Path

import numpy as np
import pytest
from operating import (
    Process,
    SharedFolder,
    gives_all,
    log_in,
    mounted,
    refuses,
    spill,
    stop,
    unmounted,
)

import sluice
from lab import (
    MIB,
    PATIENCE,
    SLUICE,
    Lab,
    LocalCluster,
    eventually,
    expect,
    run,
    wait_until,
)
from lab.disks import fill_up

FLASH = ["--flash", "256MiB"]


def test_up_on_other_host_drops_steps(lab: Lab) -> None:
    log_in(lab, "own")
    cluster = lab.up()
    cluster.put(0, b"kept")
    cluster.kill(how=signal.SIGTERM)
    log_in(lab, "other")
    for command in ("up", "add"):
        refusal = cluster.sluice(command, "--dir", cluster.folder, "--wait", 10)
        expect(refusal.code == 1 and "'own'" in refusal.err, refusal)
    cluster.up("--discard")
    expect(cluster.get(0).code == 6, "the reader is not told")


def test_wrong_state_dir_destroys_steps(lab: Lab) -> None:
    """Before a reboot the memory gives the slip away, and after it the flash."""
    cluster = lab.nodes(3, *FLASH, "--flash-dir", lab.folder / "nvme")
    cluster.start_all()
    steps = spill(cluster)
    for reboot in (False, True):
        cluster.power_off(0, 1, 2) if reboot else cluster.kill(0, 1, 2)
        cluster.start(0)
        for node in (1, 2):
            cluster.start(node, "--state-dir", lab.folder / f"typo-{node}")
        for node in (1, 2):
            expect(refuses(cluster.processes[node]), f"node {node} started empty")
            cluster.start(node, "--state-dir", cluster.state_folder(node))
        expect(gives_all(cluster, steps), "a step is gone")


def test_moved_flash_dir_loses_steps(lab: Lab) -> None:
    """Also moved_flash_reported_lost."""
    old, new = lab.folder / "old", lab.folder / "new"
    cluster = lab.up(*FLASH, "--flash-dir", old / "flash", name="old/staging")
    steps = spill(cluster)
    cluster.kill(how=signal.SIGTERM)
    old.rename(new)
    cluster = lab.use(LocalCluster(new / "staging"))
    up = cluster.sluice("up", "--dir", cluster.folder, "--flash-dir", new / "flash")
    expect(up.code == 0 and gives_all(cluster, steps), up)


def test_unmounted_flash_called_lost(lab: Lab) -> None:
    """Also unmounted_flash_at_start_is_data_lost."""
    device = mounted(lab.folder / "nvme")
    cluster = lab.up(*FLASH, "--flash-dir", device)
    steps = spill(cluster)
    cluster.kill()
    with unmounted(device):
        cluster.up()
        got = cluster.get(min(steps), wait=3)
        expect(got.code == 75, got)
    expect(gives_all(cluster, steps), "a step is gone")
    expect(cluster.reaches(lambda status: status["protected"]), "it is never protected")


def test_flash_that_is_gone_for_good_is_replaced(lab: Lab) -> None:
    """By itself if parity covers it, and otherwise with --discard."""
    cluster = lab.up(*FLASH, "--flash-dir", lab.folder / "nvme")
    steps = spill(cluster)
    cluster.await_protected(3)
    shutil.rmtree(cluster.kill(1)[0]["data_dirs"][1])
    cluster.up()
    cluster.await_protected(3)
    expect(gives_all(cluster, steps), "a step is gone")

    cluster.kill()
    shutil.rmtree(lab.folder / "nvme")
    cluster.up("--discard")
    expect(cluster.get(min(steps)).code == 6, "the reader is not told")


def test_moved_flash_leaks_spill_files(lab: Lab) -> None:
    device = mounted(lab.folder / "nvme")
    cluster = lab.up(*FLASH, "--flash-dir", device)
    spill(cluster)
    with unmounted(device):
        for step in cluster.steps():
            cluster.release(step).must()
        cluster.await_status(lambda now: not any(node["flash_used"] for node in now["nodes"]))
    expect(not list(device.glob("*/segment*")), "spill files are left")


def test_k02_sigterm_restart_silent(lab: Lab) -> None:
    """Nodes that were told to discard, and are started again, tell the readers."""
    cluster = SharedFolder(lab, "--discard-on-exit")
    nodes = cluster.start()
    cluster.put(0, b"lost")
    stop(nodes)
    cluster.start()
    told = cluster.sluice("next", "s", "--consumer", 0, "--wait", 20)
    expect(told.code == 6, told)


def test_k19_removed_node_takes_last_copy(lab: Lab) -> None:
    """A node that wakes to find itself removed keeps what steps need, whatever its options."""
    cluster = SharedFolder(lab, "--discard-on-exit")
    nodes = cluster.start(nodes=7)
    status = cluster.await_protected(7)
    woken, wiped = [node for node in status["nodes"] if not node["voter"]][:2]
    data = bytes(range(256)) * 65536
    cluster.put(0, data)
    nodes[woken["id"]].send_signal(signal.SIGSTOP)
    stop([nodes[wiped["id"]]], signal.SIGKILL)
    shutil.rmtree(wiped["data_dirs"][0])
    cluster.sluice("remove", woken["id"], "--discard", "--wait", PATIENCE).must()
    nodes[woken["id"]].send_signal(signal.SIGCONT)
    nodes[woken["id"]].wait()
    cluster.node(woken["id"])
    expect(cluster.gives(0, data), "the last copy is gone")


def test_founder_returns_on_new_port(lab: Lab) -> None:
    cluster = SharedFolder(lab)
    nodes = cluster.start()
    stop(nodes[1:2])
    shutil.rmtree(cluster.folder / "node-1")
    pid = cluster.node(1).pid
    status = cluster.await_status(lambda now: now["nodes"][1]["pid"] == pid)
    listed = json.loads(cluster.file.read_text())["founders"]
    expect(status["nodes"][1]["address"] == listed[1], status)


def test_interrupted_up_not_finished(lab: Lab) -> None:
    """`up` is interrupted at each of its first three files."""
    source = lab.folder / "interrupt.c"
    source.write_text(
        "#include <stdlib.h>\n#include <unistd.h>\n"
        "static int count;\n"
        'int fsync(int file) { if (++count == atoi(getenv("AT"))) _exit(130); return 0; }\n'
    )
    run("cc", "-shared", "-fPIC", source, "-o", "interrupt.so").must()
    cluster = LocalCluster(lab.folder / "cluster")
    up = ["up", "--dir", cluster.folder, "--memory", "64MiB"]
    for at in "123":
        interrupt = {"LD_PRELOAD": str(lab.folder / "interrupt.so"), "AT": at}
        assert cluster.sluice(*up, env=interrupt).code == 130
        expect(cluster.sluice(*up).code == 0, "it is not finished")
        cluster.sluice("down", "--dir", cluster.folder).must()
        expect(not list(cluster.folder.iterdir()), list(cluster.folder.iterdir()))


def test_full_folder_stops_restart(lab: Lab) -> None:
    disk = lab.device("cluster", "8m")
    cluster = lab.up()
    cluster.put(0, b"kept")
    cluster.await_protected(3)
    cluster.kill()
    fill_up(disk)
    cluster.sluice("up", "--dir", disk)
    expect(cluster.gives(0, b"kept"), "the nodes do not start")


def test_wait_counts_suspension(lab: Lab) -> None:
    cluster = SharedFolder(lab)
    early = cluster.node(1, "1", "--wait", 8)
    wait_until((cluster.folder / "node-1/node.json").exists, "its arrival")
    early.send_signal(signal.SIGSTOP)
    time.sleep(8.5)
    early.send_signal(signal.SIGCONT)
    expect(not eventually(lambda: early.poll() is not None, 1), "it gave up at once")


def test_a_data_command_leaves_out_a_suspension(lab: Lab) -> None:
    """`get` is suspended while it connects, and then still has time to wait for its step."""
    cluster = lab.up()
    nodes = [node["pid"] for node in cluster.status()["nodes"]]
    for pid in nodes:
        os.kill(pid, signal.SIGSTOP)
    words = ["get", "s", 0, "--consumer", 0, "--cluster", cluster.file, "--wait", 8]
    get = lab.spawn(SLUICE, *words, "-o", lab.folder / "out")
    threads = Path(f"/proc/{get.pid}/task")
    wait_until(lambda: len(list(threads.iterdir())) > 1, "it to connect")
    get.send_signal(signal.SIGSTOP)
    for pid in nodes:
        os.kill(pid, signal.SIGCONT)
    time.sleep(8.5)
    get.send_signal(signal.SIGCONT)
    expect(not eventually(lambda: get.poll() is not None, 3), "it gave up at once")


def start_twin(lab: Lab, node: int) -> Process:
    """As on another host, with folders of its own."""
    place = ["--state-dir", "twin", "--memory-dir", "/dev/shm/twin", "--interface", "127.9.9.9"]
    return lab.spawn(SLUICE, "node", "--id", node, "--memory", "64MiB", *place)


def test_duplicate_id_silences_node(lab: Lab) -> None:
    cluster = lab.nodes(3)
    cluster.start(3)
    cluster.start_all()
    expect(refuses(start_twin(lab, 3)), "a second node 3 runs")


def test_a_twin_of_a_founder_is_refused(lab: Lab) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    expect(refuses(start_twin(lab, 1)), "a second node 1 runs")


def test_a_node_that_was_replaced_is_refused_at_its_return(lab: Lab) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    first = start_twin(lab, 3)
    cluster.await_protected(4)
    first.kill()
    first.wait()
    cluster.start(3)
    cluster.await_status(lambda status: status["nodes"][3]["pid"] != first.pid)
    cluster.await_protected(4)
    expect(refuses(start_twin(lab, 3)), "a second node 3 runs")


@pytest.mark.parametrize("behind", [False, True])
def test_wrong_state_dirs_after_a_reboot_with_flash_inside_them(lab: Lab, behind: bool) -> None:
    """Nothing on those hosts tells their nodes from ones whose disks were destroyed."""
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    if behind:
        assert eventually((cluster.state_folder(0) / "ledger/ledger.copy").exists)
        cluster.kill(0)
        cluster.await_status(lambda status: status["nodes"][0]["state"] == "dead")
    steps = spill(cluster)
    cluster.power_off(0, 1, 2)
    cluster.start(0)
    for node in (1, 2):
        cluster.start(node, "--state-dir", lab.folder / f"typo-{node}")
    cluster.reaches(lambda status: status["protected"], 15)
    cluster.power_off(0, 1, 2)
    for node in range(3):
        cluster.start(node, "--state-dir", cluster.state_folder(node))
    expect(gives_all(cluster, steps), "a step is gone")


def test_lent_memory_lost_to_full_shm(lab: Lab) -> None:
    """The ledger has borrowed from the arenas, and another program takes the room that it freed."""
    memory = lab.tmpfs("memory", "480m")
    cluster = lab.up("--memory", "128MiB", "--memory-dir", memory)
    ranks, boxes = 64, 4000
    array = sluice.Array("a", "float64", (ranks * boxes * 8,))
    field = sluice.Declaration([array], participants=ranks, consumers={"c": 1})
    owned = np.random.default_rng(0).permutation(ranks * boxes).reshape(ranks, boxes)
    client = cluster.connect()
    for rank, own in enumerate(owned):
        with client.writer("s", participant=rank) as writer:
            writer.put(0, [sluice.Piece("a", np.arange(8.0), (int(k) * 8,)) for k in own], field)
    cluster.kill()
    run("fallocate", "-l", shutil.disk_usage(memory).free - 24 * MIB, memory / "other").must()
    up = cluster.sluice("up", "--dir", cluster.folder)
    expect(up.code == 0, up)
