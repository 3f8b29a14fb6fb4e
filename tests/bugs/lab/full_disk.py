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
        """Until no voter's copy grows. An append may still fit in a file's last block."""
        fill_up(self._folder)
        voters = [node["id"] for node in cluster.status()["nodes"] if node["voter"]]
        assert voters

        def all_are_full() -> bool:
            cluster.sluice("rewind", "other", 0, "--wait", "200ms", quiet=True)
            logs = [cluster.log_file(node).read_text() for node in voters]
            return all("cannot keep the ledger on disk" in log for log in logs)

        wait_until(all_are_full, "full folders")

    def make_room(self) -> None:
        (self._folder / "ballast").unlink(missing_ok=True)

    def reboot(self, cluster: Nodes) -> None:
        """Of three nodes, which come back with room."""
        cluster.power_off(0, 1, 2)
        self.make_room()
        for node in range(3):
            cluster.start(node)
        cluster.await_status(lambda now: now["quorum"])
