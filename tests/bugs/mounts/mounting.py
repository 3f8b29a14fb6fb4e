"""Hosts that each have a device, which may be mounted late or not at all."""

from pathlib import Path
from typing import Literal, TypeAlias

from lab import MIB, Lab, Status, delete_in_use, noise, run

# What is on the device: --flash-dir, or --state-dir with the flash in it.
Layout: TypeAlias = Literal["flash", "state"]
LAYOUTS: tuple[Layout, ...] = ("flash", "state")
STEP_BYTES = 4 * MIB
TRY_AGAIN = 75


class Hosts:
    """Each node is always started with the same command. With `notes` off, the cluster file's
    folder is read-only, so a node without its folder knows nothing of its past."""

    def __init__(self, lab: Lab, layout: Layout, count: int = 3, notes: bool = True) -> None:
        self.cluster = lab.nodes(count, "--flash", "400MiB")
        self.all = tuple(range(count))
        self.mounted: set[int] = set()
        self._folder = lab.folder
        self._layout = layout
        self._notes = notes
        for host in self.all:
            self.device(host).mkdir()
            self.mount_point(host).mkdir()
        if not notes:
            run("mount", "--bind", "-o", "ro", self.cluster.folder, self.cluster.folder).must()

    def device(self, host: int) -> Path:
        return self._folder / f"device-{host}"

    def mount_point(self, host: int) -> Path:
        return self._folder / f"mount point {host}"

    def mount(self, *hosts: int) -> None:
        for host in set(hosts) - self.mounted:
            run("mount", "--bind", self.device(host), self.mount_point(host)).must()
            self.mounted.add(host)

    def unmount(self, *hosts: int) -> None:
        """Also under a running node."""
        for host in set(hosts) & self.mounted:
            run("umount", "--lazy", self.mount_point(host)).must()
            self.mounted.remove(host)

    def replace_device(self, host: int) -> None:
        assert host not in self.mounted
        self.device(host).rename(broken := self._folder / "broken")
        self.device(host).mkdir()
        delete_in_use(broken)

    def start(self, *hosts: int, discard: bool = False) -> None:
        for host in hosts:
            place = (f"--{self._layout}-dir", self.mount_point(host) / "sluice")
            self.cluster.start(host, *place, flags=["--discard"] if discard else [])

    def boot(self, *hosts: int) -> None:
        """With their devices mounted in time."""
        self.mount(*hosts)
        self.start(*hosts)

    def power_off(self, *hosts: int) -> None:
        self.cluster.power_off(*hosts)
        self.unmount(*hosts)

    def await_protected(self) -> Status:
        """Also until what is on its way to flash, or back there after a repair, has arrived."""
        self.cluster.await_protected(len(self.all))
        return self.cluster.await_status(
            lambda now: (
                now["protected"]
                and all(step["durable"] or not step["flash_bytes"] for step in now["buffers"])
            )
        )

    def await_founding(self) -> Status:
        """Nodes that can keep no notes need the operator's word that their cluster is new."""
        if not self._notes:
            self.cluster.accept_loss(*self.all)
            self.cluster.sluice("forget").must()
        return self.await_protected()

    def await_joined(self, host: int) -> None:
        pid = self.cluster.processes[host].pid
        self.cluster.await_status(lambda status: pid in [node["pid"] for node in status["nodes"]])

    def await_mounts_noticed(self) -> None:
        """Until every node is protecting, from a folder that its path leads to."""

        def noticed(status: Status) -> bool:
            there = [Path(node["data_dirs"][1]).exists() for node in status["nodes"]]
            return bool(status["protected"]) and all(there)

        self.cluster.await_status(noticed)
        self.await_protected()

    def await_trouble(self, *hosts: int) -> Status:
        """Until `status` names the folders of just those."""

        def names(status: Status) -> bool:
            troubled = [
                node["id"]
                for node in status["nodes"]
                if str(self.mount_point(node["id"])) in node["folder_trouble"]
            ]
            if status["quorum"]:
                return troubled == sorted(hosts)
            awaited = [host for host in hosts if str(self.mount_point(host)) in status["awaiting"]]
            return len(awaited) == len(hosts) > 1  # More than the parity covers.

        return self.cluster.await_status(names)

    def untouched(self, *hosts: int) -> bool:
        """Whether nothing lies beneath their mount points."""
        assert not self.mounted.intersection(hosts)
        return not any(any(self.mount_point(host).iterdir()) for host in hosts)

    def backlog(self, stream: str = "s", steps: int = 30) -> list[int]:
        """Puts more than memory holds, and returns the steps that are only on flash."""
        for step in range(steps):
            self.cluster.put(step, self._data(step, stream), stream=stream)

        def evicted(status: Status) -> list[int]:
            return [
                step["step"]
                for step in status["buffers"]
                if step["stream"] == stream and step["flash_bytes"] and not step["memory_bytes"]
            ]

        return evicted(self.cluster.await_status(lambda status: len(evicted(status)) > 5))

    def look(self, step: int, stream: str = "s", wait: float = 3) -> int:
        """The exit code of a get by an observer, which is owed no news of losses."""
        words = ["get", stream, step, "--observe", "--wait", wait, "-o", "-"]
        got = self.cluster.sluice(*words, quiet=True)
        if got.code != 0:
            print(got)
        elif got.out != self._data(step, stream):
            raise AssertionError(f"step {step} of {stream} has wrong bytes")
        return got.code

    def gives(self, steps: list[int], stream: str = "s") -> bool:
        return all(self.look(step, stream, wait=60) == 0 for step in steps)

    @staticmethod
    def _data(step: int, stream: str) -> bytes:
        return noise(STEP_BYTES, step + 1000 * sum(stream.encode()))


def with_backlog(
    lab: Lab, layout: Layout, count: int = 3, notes: bool = True
) -> tuple[Hosts, list[int]]:
    hosts = Hosts(lab, layout, count, notes)
    hosts.boot(*hosts.all)
    hosts.await_founding()
    safe = hosts.backlog(steps=30 if count == 3 else 12 * count)
    # A step that is on its way to flash at a power cut is lost, and `status` is then not protected.
    # As a rule all but the oldest are sent there, but none is while much memory is free.
    hosts.cluster.reaches(lambda now: all(step["durable"] for step in now["buffers"][1:]), 15)
    hosts.await_protected()
    return hosts, safe
