"""`down`, `init` and a new run give up nothing that an unreleased step needs."""

import json
import os
import shutil
import signal
from pathlib import Path

import numpy as np
import pytest
from operating import SharedFolder, gives_all, log_in, refuses, spill, stop

import sluice
from lab import (
    MIB,
    PATIENCE,
    SLUICE,
    Cluster,
    Lab,
    LocalCluster,
    Nodes,
    Outcome,
    delete_in_use,
    expect,
    run,
    wait_until,
)


def add_onlooker(cluster: Nodes) -> int:
    """Returns a node that has no vote, and no part of the steps that were put before."""
    cluster.start(3, "--host", "h0")  # In a failure domain of its own, it would get a vote.
    status = cluster.await_protected(4)
    assert not status["nodes"][3]["voter"]
    return 3


@pytest.mark.parametrize("how", ["down", "requeue"])
def test_partial_down_voids_salvage(lab: Lab, how: str) -> None:
    """After a power cut, a host that has no spill file keeps its copy of the ledger too."""
    cluster = SharedFolder(lab, "--flash", "256MiB")
    nodes = [cluster.node(node, host=f"h{node}") for node in range(3)]
    cluster.await_protected(3)
    steps = spill(cluster)
    nodes += [cluster.node(node, host=f"h{node}") for node in (3, 4)]
    status = cluster.await_protected(5)
    stop(nodes, signal.SIGKILL)
    for node in status["nodes"]:
        shutil.rmtree(node["data_dirs"][0])
    for node in (3, 4):
        down = f"hostname h{node}; exec sluice down --dir cluster"
        if how == "down":
            command = lab.spawn("unshare", "--uts", "sh", "-c", down)
        else:
            command = cluster.node(node, "2", host=f"h{node}")
        expect(refuses(command), f"node {node} was given up")
    for node in range(5):
        cluster.node(node, host=f"h{node}")
    expect(gives_all(cluster, steps), "a step is gone")


def test_down_on_a_lone_folder_after_a_power_cut(lab: Lab) -> None:
    """Its copy of the ledger is from its joining, also after a restart that found nobody."""
    cluster = lab.nodes(3)
    cluster.start_all()
    node = add_onlooker(cluster)
    wait_until((cluster.state_folder(node) / "ledger/ledger.copy").exists, "its copy on disk")
    cluster.power_off(*range(4))
    down = ["down", "--dir", cluster.state_folder(node)]
    expect(cluster.sluice(*down).code == 1, "it took an old copy for proof")
    cluster.start(node)
    threads = Path(f"/proc/{cluster.processes[node].pid}/task")
    wait_until(lambda: len(list(threads.iterdir())) > 4, "it to serve")
    cluster.kill(node, how=signal.SIGTERM)
    expect(cluster.sluice(*down).code == 1, "the restart erased the doubt")
    cluster.sluice(*down, "--discard").must()


@pytest.mark.parametrize("command", [["down"], ["init", "--force", "a:1", "b:1", "c:1"]])
def test_down_deletes_live_key(lab: Lab, command: list[str]) -> None:
    """Also init_replaces_live_key."""
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"kept")
    refusal = cluster.sluice(*command, "--dir", cluster.folder)
    expect(refusal.code == 1 and "step 0 of 's'" in refusal.err, refusal)
    cluster.kill(0, 1, 2)
    expect(cluster.sluice(*command, "--dir", cluster.folder).code == 1, "silence was believed")
    cluster.start_all()
    expect(cluster.gives(0, b"kept"), "the step is gone")
    cluster.release(0).must()
    cluster.sluice(*command, "--dir", cluster.folder).must()


def test_down_state_dir_never_asks(lab: Lab) -> None:
    """Also k45_down_refuses_falsely. The node's record leads to its cluster."""
    cluster = lab.nodes(3)
    cluster.start_all()
    node = add_onlooker(cluster)
    cluster.put(0, os.urandom(8 * MIB))
    delete_in_use(cluster.memory_folder(node))  # As RemoveIPC does.
    down = ["env", "-u", "SLUICE_CLUSTER", SLUICE, "down", "--dir", cluster.state_folder(node)]
    refusal = run(*down)
    expect(refusal.code == 1 and node in cluster.running(), refusal)
    cluster.kill(node)
    cluster.release(0).must()
    done = run(*down)
    expect(done.code == 0, done)


def down_with_a_late_put(lab: Lab, cluster: Cluster) -> Outcome:
    """Holds `down` back at its first signal, whichever that is, until a put is acknowledged."""
    source = lab.folder / "late.c"
    source.write_text(
        "#include <stdlib.h>\n#include <sys/syscall.h>\n#include <unistd.h>\n"
        "int kill(int pid, int number) {\n"
        '  if (getenv("PUT")) { unsetenv("LD_PRELOAD"); system(getenv("PUT")); unsetenv("PUT"); }\n'
        "  return syscall(SYS_kill, pid, number);\n}\n"
    )
    run("cc", "-shared", "-fPIC", source, "-o", "late.so").must()
    put = (
        "sluice declare s 0 --bytes 4 --participants 1 --consumers 1 && "
        "printf late | sluice put s 0 --participant 0 --offset 0 - && touch acknowledged"
    )
    late = {"LD_PRELOAD": str(lab.folder / "late.so"), "PUT": put}
    down = cluster.sluice("down", "--dir", cluster.folder, env=late)
    assert Path("acknowledged").exists()
    return down


def test_down_races_put(lab: Lab) -> None:
    cluster = SharedFolder(lab, "--discard-on-exit")
    nodes = cluster.start()
    down = down_with_a_late_put(lab, cluster)
    expect(down.code == 1, down)
    stop(nodes, signal.SIGKILL)
    cluster.start()
    expect(cluster.gives(0, b"late"), "the put is gone")


def test_a_late_put_leaves_a_local_cluster_running(lab: Lab) -> None:
    cluster = lab.up()
    expect(down_with_a_late_put(lab, cluster).code == 1, "it was taken down")
    expect(cluster.gives(0, b"late"), "it was left stopped")


def test_a_late_put_leaves_other_nodes_running(lab: Lab) -> None:
    cluster = SharedFolder(lab)
    nodes = cluster.start()
    assert down_with_a_late_put(lab, cluster).code == 1
    expect(cluster.gives(0, b"late"), "they were left stopped")
    assert all(node.poll() is None for node in nodes)
    cluster.release(0).must()
    cluster.sluice("down", "--dir", cluster.folder).must()
    assert [node.wait(PATIENCE) for node in nodes] == [0, 0, 0]


def test_node_dir_replaces_live_key(lab: Lab) -> None:
    """A run whose founders have all been drained and cleared still holds its folder."""
    cluster = SharedFolder(lab)
    nodes = cluster.start(nodes=6)
    cluster.await_protected(6)
    cluster.put(0, b"kept")
    for node in range(3):
        cluster.sluice("drain", node, "--wait", PATIENCE).must()
        nodes[node].wait()
        cluster.sluice("down", "--dir", cluster.folder / f"node-{node}").must()
    key = cluster.key()
    expect(all(map(refuses, [cluster.node(node, "2") for node in range(3)])), "they started")
    stop(nodes[3:])
    expect(all(map(refuses, [cluster.node(node, "2") for node in range(3)])), "they started")
    expect(cluster.key() == key, "the key was replaced")


def test_a_run_that_is_never_founded_deletes_nothing(lab: Lab) -> None:
    cluster = SharedFolder(lab)
    stop(cluster.start())
    assert cluster.node(1, "2", "--wait", 0).wait() == 75
    record = json.loads((cluster.folder / "node-1/node.json").read_text())
    expect(record["run"] == "1" and Path(record["memory_folder"]).exists(), record)
    stop(cluster.start("2"))
    assert not Path(record["memory_folder"]).exists()


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_failed_restart_forgets_steps(lab: Lab, how: signal.Signals) -> None:
    """A restart that finds no quorum takes nothing out of the record that other hosts go by."""
    log_in(lab, "old")
    cluster = SharedFolder(lab)
    nodes = cluster.start()
    cluster.await_protected(3)
    copies = {path: path.read_bytes() for path in cluster.folder.glob("node-*/ledger/*")}
    cluster.put(0, b"kept")
    stop(nodes, how)
    for path, before_the_put in copies.items():  # They may lack the last second.
        path.write_bytes(before_the_put)
    for node in range(3):
        alone = cluster.node(node)
        cluster.status()
        stop([alone])
    log_in(lab, "new")
    expect(all(map(refuses, [cluster.node(node, "2") for node in range(3)])), "they started")


def test_lone_restart_passes_for_a_good_stop(lab: Lab) -> None:
    """A killed node's own log does not show that no step was put, however far it is replayed."""
    log_in(lab, "old")
    cluster = SharedFolder(lab)
    nodes = cluster.start()
    cluster.await_protected(3)
    stop(nodes[2:], signal.SIGKILL)
    copies = {path: path.read_bytes() for path in cluster.folder.glob("node-[01]/ledger/*")}
    cluster.put(0, b"kept")
    stop(nodes[:2], signal.SIGKILL)
    for path, before_the_put in copies.items():
        path.write_bytes(before_the_put)
    alone = cluster.node(2)
    cluster.status()
    stop([alone])
    log_in(lab, "new")
    expect(refuses(cluster.node(2, "2")), "it started")


def test_failed_up_deletes_puts(lab: Lab) -> None:
    """While `up` is suspended, its cluster takes a put and a node crashes."""
    cluster = LocalCluster(lab.folder / "cluster")
    while True:
        up = lab.spawn(SLUICE, "up", "--dir", cluster.folder, "--nodes", 4, "--memory", "64MiB")
        children = Path(f"/proc/{up.pid}/task/{up.pid}/children")
        while up.poll() is None and not (cluster.folder / "node-3/node.json").exists():
            pass
        up.send_signal(signal.SIGSTOP)
        if up.poll() is None and len(children.read_text().split()) == 4:
            break
        up.send_signal(signal.SIGCONT)
        up.wait()
        cluster.sluice("down", "--dir", cluster.folder).must()
    cluster.await_protected(4)
    cluster.put(0, b"kept")
    cluster.kill(3)
    up.send_signal(signal.SIGCONT)
    up.wait()
    expect(cluster.gives(0, b"kept", wait=10), "the step is gone")


def test_node_deletes_users_ledger_folder(lab: Lab) -> None:
    cluster = lab.nodes(3)
    names = ["ledger/2026/budget.csv", "node.log", "crash.log"]
    own = [cluster.state_folder(0) / name for name in names]
    for path in own:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("the user's own")
    cluster.start_all()
    cluster.sluice("down", "--dir", cluster.state_folder(0), "--discard").must()
    left = [path for path in cluster.state_folder(0).rglob("*") if path.is_file()]
    expect(sorted(left) == sorted(own), left)


def test_down_misses_memory_dir(lab: Lab) -> None:
    cluster = lab.up("--memory-dir", "/dev/shm/elsewhere")
    cluster.await_protected(3)
    cluster.folder.rename(lab.folder / "deleted")
    shutil.rmtree(lab.folder / "deleted", ignore_errors=True)
    cluster.sluice("down", "--dir", cluster.folder, "--discard").must()
    expect(not list(Path("/dev/shm/elsewhere").iterdir()), "the nodes keep their memory")


def test_down_deletes_shared_put(lab: Lab) -> None:
    cluster = lab.up()
    arrays = [sluice.Array("time", "float64", 1, shared=True), sluice.Array("t", "uint8", 4)]
    declared = sluice.Declaration(arrays, consumers={"analysis": 1})
    writer = cluster.connect().writer("ocean")
    writer.put(0, {"time": np.ones(1)}, declared, seal=False)
    expect(cluster.sluice("down", "--dir", cluster.folder).code == 1, "the put was deleted")
