"""What `clean`, `down` and `--discard-on-exit` take for remains, and what they leave."""

import shutil
import signal
import time
from pathlib import Path

from lab import (
    MIB,
    PATIENCE,
    SLUICE,
    Lab,
    LocalCluster,
    delete_in_use,
    eventually,
    expect,
    noise,
    run,
)

OWN_PROCESSES = ("unshare", "--pid", "--fork", "--mount-proc")


def put_until_evicted(cluster: LocalCluster) -> bytes:
    """Puts more than three small nodes hold. Returns step 0, which is then only on flash."""
    data = [noise(24 * MIB, step) for step in range(6)]
    for step, contents in enumerate(data):
        cluster.put(step, contents)
    cluster.await_status(lambda status: status["buffers"][0]["memory_bytes"] == 0)
    return data[0]


def test_clean_in_container_deletes_live(lab: Lab) -> None:
    """`clean` spares a running cluster, also from a container that shares only /dev/shm."""
    cluster = lab.up()
    cluster.put(0, b"kept")
    run(*OWN_PROCESSES, "--uts", "sh", "-c", "hostname container && sluice clean --discard")
    cluster.kill(how=signal.SIGTERM)
    cluster.up()
    expect(cluster.gives(0, b"kept"), "`clean` removed the memory of nodes that were running")


def test_down_in_container_leaves_nodes(lab: Lab) -> None:
    """A `down` that cannot see the nodes' processes leaves them within reach of one that can."""
    cluster = lab.up()
    programs = [Path(f"/proc/{node['pid']}/exe") for node in cluster.nodes()]
    run(*OWN_PROCESSES, SLUICE, "down", "--dir", cluster.folder)
    cluster.sluice("down", "--dir", cluster.folder, "--discard").must()
    expect(eventually(lambda: not any(map(Path.exists, programs)), 5), "the nodes still run")


def test_clean_deletes_live_flash(lab: Lab) -> None:
    """`clean` spares the spill files of running nodes that hold no lock on their folder.

    These have had to make the folder again. Those of release 0.1.0 never lock it.
    """
    flash = lab.folder / "flash"
    cluster = lab.up("--flash", "1GiB", "--flash-dir", flash)
    for node in cluster.nodes():
        delete_in_use(node["data_dirs"][1])
    evicted = put_until_evicted(cluster)
    cluster.sluice("clean", "--discard", flash)
    expect(cluster.gives(0, evicted), "`clean` removed the spill files of nodes that were running")


def test_clean_calls_rebooted_cluster_deleted(lab: Lab) -> None:
    """After a reboot, `clean` names the folder and the steps of a cluster that can start again."""
    flash = lab.folder / "flash"
    cluster = lab.up("--flash", "1GiB", "--flash-dir", flash)
    put_until_evicted(cluster)
    cluster.power_off()
    listed = cluster.sluice("clean", "/dev/shm", flash).must().text
    expect(f"'{cluster.folder}'" in listed and "step 0 of 's'" in listed, listed)


def test_cancel_at_start_leaves_arena(lab: Lab) -> None:
    """Nodes with --discard-on-exit leave no arena, even if they are stopped as they allocate it."""
    options = ["--dir", "staging", "--nodes", 3, "--interface", "127.0.0.1", "--memory", "512MiB"]
    nodes = [
        lab.spawn(SLUICE, "node", "--id", node, *options, "--discard-on-exit") for node in range(3)
    ]
    deadline = time.monotonic() + PATIENCE
    while shutil.disk_usage("/dev/shm").used < 64 * MIB:  # `eventually` looks too seldom.
        assert time.monotonic() < deadline, "no node has allocated anything"
        time.sleep(0.001)
    for node in nodes:
        node.terminate()
    for node in nodes:
        node.wait(PATIENCE)
    arenas = list(Path("/dev/shm").glob("sluice-*/arena"))
    expect(not arenas, arenas)
