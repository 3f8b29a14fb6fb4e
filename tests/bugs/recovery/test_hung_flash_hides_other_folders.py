"""A node whose flash hangs still tells that its state folder is gone."""

from lab import Lab, eventually, expect, run
from lab.disks import Devices
from lab.flash import FLASH


def test_hung_flash_hides_other_folders(lab: Lab, trigger: bool) -> None:
    flash, states = lab.device("flash", "300m"), Devices(lab.folder, "state")
    states.mount(0)
    cluster = lab.nodes(3, *FLASH)
    cluster.start(0, "--flash-dir", flash, "--state-dir", states.points[0] / "node")
    cluster.start_all()

    def is_told() -> bool:
        return "nothing is mounted" in cluster.sluice("status", quiet=True).text

    if trigger:
        run("fsfreeze", "--freeze", flash).must()
    try:
        for attempt in range(100):  # Each gives the flash's history something new to say.
            cluster.sluice("rewind", f"other-{attempt}", 0, quiet=True).must()
        states.unmount(0)
        expect(eventually(is_told, 20), cluster.sluice("status").text)
    finally:
        run("fsfreeze", "--unfreeze", flash)
