"""A node goes on asking for a mount that an accepted loss has given up.

Trigger: its power was cut before it had noted the first founding. The test puts back its notes from
before that. The control leaves them.
"""

from lab import THREE, Lab, expect, wait_until
from lab.disks import Devices


def test_unnoted_founder_awaits_given_up_mount(lab: Lab, trigger: bool) -> None:
    cluster, devices = lab.nodes(3), Devices(lab.folder, "data")

    def boot(*nodes: int) -> None:
        for node in nodes:
            cluster.start(node, "--state-dir", devices.points[node] / "sluice")

    devices.mount()
    boot(0, 2)
    wait_until(lambda: (cluster.folder / "cluster.node-2").exists(), "its first note")
    notes = {note: note.read_bytes() for note in cluster.folder.glob("*-2")}
    assert notes
    boot(1)
    cluster.await_protected(3)
    cluster.put(0, b"given up")
    cluster.power_off(*THREE)
    if trigger:
        for note in cluster.folder.glob("*-2"):
            note.unlink()
        for note, contents in notes.items():
            note.write_bytes(contents)

    devices.unmount(1, 2)
    boot(*THREE)
    cluster.accept_loss(1, 2)
    cluster.sluice("rewind", "s", 0).must()
    expect(cluster.reaches(lambda now: now["protected"]), cluster.sluice("status"))
