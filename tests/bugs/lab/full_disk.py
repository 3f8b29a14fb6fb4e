"""Nodes whose ledger cannot reach their disks."""

from lab.disks import fill_up
from lab.lab import Lab
from lab.nodes import Nodes
from lab.waiting import wait_until


class FullDisk:
    """A small device for the nodes' state folders. While it is full, their copies fall behind."""

    def __init__(self, lab: Lab) -> None:
        self._folder = lab.device("states", "16m")

    def start(self, cluster: Nodes) -> Nodes:
        """On three hosts."""
        for node in range(cluster.founders):
            cluster.start(node, "--state-dir", self._folder / str(node), "--host", f"h{node % 3}")
        cluster.await_protected(cluster.founders)
        return cluster

    def fill(self, cluster: Nodes) -> None:
        fill_up(self._folder)
        # An append may still fit in a file's last block.
        wait_until(lambda: cluster.sluice("rewind", "other", 0, "--wait", 1).code, "full folders")

    def make_room(self) -> None:
        (self._folder / "ballast").unlink(missing_ok=True)

    def reboot(self, cluster: Nodes) -> None:
        """Of three nodes, which come back with room."""
        cluster.power_off(0, 1, 2)
        self.make_room()
        for node in range(3):
            cluster.start(node)
        cluster.await_status(lambda now: now["quorum"])
