"""With flash full, one node is off and another loses its disk. Then every host reboots."""

from functools import partial

import numpy as np

from lab import MIB, Lab, declaration, error_of, expect, noise
from lab.flash import await_spills

NODES = 8
HOSTS = 4
SIZE = 2 * MIB


def test_crowded_out_copy_called_lost(lab: Lab) -> None:
    """Steps on flash survive a reboot and the loss of one disk."""
    cluster = lab.nodes(NODES, "--flash", "20MiB")
    for node in range(NODES):
        cluster.start(node, "--host", f"h{node % HOSTS}")
    cluster.await_protected(NODES)
    writer = cluster.connect().writer("s")
    for step in range(68):
        writer.put(step, {"a": np.frombuffer(noise(SIZE, step), np.uint8)}, declaration(SIZE))
    writer.close()

    def await_repair(node: int) -> None:
        cluster.await_status(lambda now: now["nodes"][node]["state"] == "dead" and now["protected"])

    cluster.await_status(lambda now: any(node["flash_used"] > 16 * MIB for node in now["nodes"]))
    kept = [step["step"] for step in await_spills(cluster)["buffers"] if step["durable"]]
    assert len(kept) >= 20, kept  # Fewer than the usual 47 fit if puts have left a node out.
    cluster.power_off(2)
    await_repair(2)
    cluster.wipe(4)
    await_repair(4)
    cluster.power_off(*cluster.running())
    for node in range(NODES):
        cluster.start(node)
    cluster.await_status(lambda now: all(n["up"] and n["state"] == "up" for n in now["nodes"]))
    observer = cluster.connect().observer("s")

    def read(step: int) -> None:
        assert observer.open(step)["a"][...].tobytes() == noise(SIZE, step)

    lost = [step for step in kept if error_of(partial(read, step))]
    expect(not lost, f"steps {lost} are lost")
