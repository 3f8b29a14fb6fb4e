"""An accepted loss behind a partition discards a serving cluster's steps, if its ledger is old.

Promise: consent does nothing to a cluster that has a quorum (AcceptLoss, in
include/sluice/client.h), and `--accept-loss-after` "never goes on without a silent node"
(docs/recovery.md).

Trigger: node 0 of three is down, and three nodes are added in a new rack. The old rack reboots,
node 0 too, while its uplink is down and two of its mounts fail. It accepts their loss. The new rack
has a quorum throughout, and takes steps, but drops them all when the link returns. In the control
node 0 has seen the new nodes, and the old rack waits.
"""

import shutil

import pytest

from lab import SLUICE, Lab, Network, eventually, expect, run
from lab.disks import Devices

OLD, NEW, OPERATOR, MODEL = (0, 1, 2), (3, 4, 5), 20, 21


@pytest.mark.parametrize("shared_notes", [True, False])
def test_stale_copy_gives_up_serving_quorum(lab: Lab, trigger: bool, shared_notes: bool) -> None:
    network, devices = Network(), Devices(lab.folder, "data")
    cluster = lab.nodes(3, network=network, init=["--accept-loss-after", "2s"])
    operator = [*network.on(OPERATOR), SLUICE]
    devices.mount()
    for node in OLD:
        cluster.start(node, "--state-dir", devices.points[node] / "sluice")
    cluster.await_protected(3)
    assert eventually(lambda: any(devices.disks[0].rglob("ledger.copy")))
    if trigger:
        cluster.power_off(0)
        (cluster.folder / "cluster.founded-0").unlink(missing_ok=True)  # As if it had no time.
    folder = cluster.folder if shared_notes else lab.folder / "rack"
    if not shared_notes:
        shutil.copytree(cluster.folder, folder, ignore=shutil.ignore_patterns("*.draft-*"))
    for node in NEW:
        cluster.start(node, "--cluster", folder)
    cluster.await_protected(len(cluster.running()))
    cluster.sluice("rewind", "other", 0).must()
    cluster.power_off(0)
    cluster.await_status(lambda now: [one["voter"] for one in now["nodes"]] == [False] + [True] * 5)
    cluster.await_protected(5)
    rank = lab.rank(
        """
        writer = client.writer("s")
        print("connected")
        input()
        writer.put(0, filled(8), declaration(8))
        print("saved")
        input()
        print(client.reader("s", "g", timeout=30).next().number)
        """,
        *network.on(MODEL),
    )

    network.split([*OLD, OPERATOR], [*NEW, MODEL])
    cluster.power_off(1, 2)
    devices.unmount(1, 2)
    for node in OLD:
        cluster.start(node)
    eventually(lambda: run(*operator, "recover", "--wait", 2).code == 0, 20)
    rank.stdin.write(b"\n")
    rank.stdin.flush()
    assert rank.stdout.readline() == b"saved\n"
    network.heal()
    if trigger and not shared_notes:  # The old rack has gone on, so the two must stay apart.
        apart = eventually(
            lambda: "kept apart" in "".join(cluster.log_file(n).read_text() for n in NEW)
        )
        expect(apart and rank.communicate(b"\n")[0] == b"0\n", "the new rack's step is gone")
        return
    cluster.await_status(
        lambda now: now["quorum"] and [node["state"] for node in now["nodes"]] == ["up"] * 6
    )

    expect(cluster.steps() == [0], "the new rack had a quorum all along, but its step is gone")
