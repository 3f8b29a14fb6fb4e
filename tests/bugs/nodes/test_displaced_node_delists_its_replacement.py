"""Before a loss is accepted, empty founders name each joined node that may have the ledger.

A node hangs, and a new host takes its id. The old one wakes, is refused, and exits. If the
founders later come back without their folders, they no longer name the new node. They say that no
node has the ledger, and advise `sluice recover --accept-loss`.

Cause: `Leave` in src/launch/node_process.cpp calls `NoteDelisted` for a node that was refused too.
That marks `cluster.founded-3`, which is its replacement's by then.

Rule: a node that leaves changes a note beside the cluster file only if that is still its own.
"""

import signal

from lab import PATIENCE, THREE, Lab, expect, open_bug, wait_until


@open_bug("displaced_node_delists_its_replacement")
def test_displaced_node_delists_its_replacement(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.start(3)
    cluster.await_protected(4)
    wait_until((cluster.folder / "cluster.founded-3").exists, "the old node's note")
    cluster.pause(3)
    new = lab.spawn(
        *(cluster.program, "node", "--cluster", cluster.file, "--id", 3, "--host", "new"),
        *("--interface", cluster.address(13), "--state-dir", "new", "--memory-dir", "/dev/shm/new"),
        *("--memory", "64MiB", "--flash", 0, "--threads", 1),
    )
    cluster.await_status(lambda now: now["protected"] and now["nodes"][3]["host"] == "new")
    cluster.put(0, b"kept")
    cluster.sluice("subscribe", "other", "any").must()  # It returns once the disks know all this.
    cluster.resume(3) if trigger else cluster.kill(3)
    cluster.processes[3].wait(PATIENCE)

    new.send_signal(signal.SIGSTOP)
    cluster.wipe(*THREE)
    for node in THREE:
        cluster.start(node)
    said = cluster.await_status(lambda now: "accept-loss" in now["awaiting"])["awaiting"]
    expect("Node 3 had joined it" in said, said)
