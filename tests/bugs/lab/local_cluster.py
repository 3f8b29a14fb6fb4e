"""A cluster that `sluice up` runs."""

import os
import shutil
import signal
from typing import Any

from lab.cluster import Cluster, Status
from lab.commands import SLUICE
from lab.waiting import PATIENCE, await_exit


class LocalCluster(Cluster):
    def up(self, *options: object) -> None:
        """Also starts the nodes that have been stopped."""
        self.sluice("up", "--dir", self.folder, "--wait", PATIENCE, *options).must()

    def up_in_vain(self) -> None:
        """Starts the nodes of a cluster that will wait for missing folders."""
        assert self.sluice("up", "--dir", self.folder, "--wait", 1).code != 0

    def nodes(self, *ids: int) -> list[Status]:
        """With no ids, all that are up."""
        nodes = self.status()["nodes"]
        return [node for node in nodes if (node["id"] in ids if ids else node["up"])]

    def kill(self, *ids: int, how: signal.Signals = signal.SIGKILL) -> list[Status]:
        """Ends the nodes at once, and returns what `status` last said of them."""
        nodes = self.nodes(*ids)
        for node in nodes:
            os.kill(node["pid"], how)
        await_exit(node["pid"] for node in nodes)
        return nodes

    def upgrade(self, how: signal.Signals = signal.SIGTERM) -> None:
        """Ends all nodes, and starts this build's in their place."""
        self.kill(how=how)
        self.program = SLUICE
        self.up()

    def power_off(self, *ids: int) -> None:
        """Their hosts lose their memory, and keep their disks."""
        for node in self.kill(*ids):
            shutil.rmtree(node["data_dirs"][0])

    def reboot(self, *ids: int) -> None:
        self.power_off(*ids)
        self.up()

    def lose_every_step(self) -> None:
        """Reboots two nodes, and then two others if a step had left one of those out."""

        def all_lost(now: Any) -> bool:
            return {step["state"] for step in now["buffers"]} == {"lost"}

        first = self.two_holders()
        self.reboot(*first)
        if not self.reaches(all_lost, 10):
            self.await_status(lambda now: all(node["state"] == "up" for node in now["nodes"]))
            self.reboot(*[node["id"] for node in self.nodes() if node["id"] not in first][:2])
            self.await_status(all_lost)
