"""Pretend hosts, nodes that meet in a folder, and steps on flash."""

import os
import signal
import socket
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from lab import MIB, PATIENCE, SLUICE, Cluster, Lab, run

OTHER_USER = 64123  # No account has it.
Process = subprocess.Popen[bytes]


def log_in(lab: Lab, host: str) -> None:
    """From now on the test has that host's name and /dev/shm. All hosts share the lab's folder."""
    memory = lab.folder / f"{host}.shm"
    if not memory.exists():
        lab.tmpfs(memory.name, "2g")
    run("mount", "--bind", memory, "/dev/shm").must()
    socket.sethostname(host)


def give_away(folder: Path) -> None:
    """Makes it another user's, as if that user had made it."""
    if run("chown", "-R", OTHER_USER, folder).code != 0:
        pytest.skip("only root can make another user's files")


def mounted(device: Path) -> Path:
    """Makes it the mount point of a device."""
    for folder in (device, device.with_suffix(".disk")):
        folder.mkdir(exist_ok=True)
    run("mount", "--bind", device.with_suffix(".disk"), device).must()
    return device


@contextmanager
def unmounted(device: Path) -> Iterator[None]:
    """Leaves only the empty mount point of one that was `mounted`."""
    run("umount", "--lazy", device).must()
    yield
    assert not list(device.iterdir()), "something was created beneath the mount point"
    mounted(device)


def spill(cluster: Cluster) -> dict[int, bytes]:
    """Puts more than three nodes of 64 MiB hold, and returns the steps that are only on flash."""
    steps = {step: os.urandom(20 * MIB) for step in range(4)}
    for step, data in steps.items():
        cluster.put(step, data)

    def evicted(status: dict[str, list[dict[str, int]]]) -> list[int]:
        return [step["step"] for step in status["buffers"] if step["memory_bytes"] == 0]

    return {step: steps[step] for step in evicted(cluster.await_status(evicted))}


def gives_all(cluster: Cluster, steps: dict[int, bytes]) -> bool:
    return all(cluster.gives(step, data) for step, data in steps.items())


def stop(nodes: Iterable[Process], how: signal.Signals = signal.SIGTERM) -> None:
    ending = list(nodes)
    for node in ending:
        node.send_signal(how)
    for node in ending:
        node.wait()


def refuses(process: Process) -> bool:
    try:
        return process.wait(PATIENCE / 3) == 1
    except subprocess.TimeoutExpired:
        return False


class SharedFolder(Cluster):
    """Three founders that meet in the cluster's folder."""

    def __init__(self, lab: Lab, *options: object) -> None:
        super().__init__(lab.folder / "cluster")
        self._lab = lab
        self._options = options

    def node(
        self, node: int, name: str = "1", *options: object, host: str = "", founders: int = 3
    ) -> Process:
        named = ["unshare", "--uts", "sh", "-c", f'hostname {host}; exec "$@"', "-"] if host else []
        place = ["--dir", self.folder, "--nodes", founders, "--id", node, "--run", name]
        address = [] if "--interface" in options else ["--interface", "127.0.0.1"]
        sizes = ["--memory", "64MiB", "--threads", 1]
        words = [*named, SLUICE, "node", *place, *address, *sizes, *self._options, *options]
        return self._lab.spawn(*words, start_new_session=True)

    def start(self, name: str = "1", nodes: int = 3) -> list[Process]:
        started = [self.node(node, name) for node in range(nodes)]
        self.sluice("wait", "--dir", self.folder, "--run", name, "--wait", PATIENCE).must()
        return started

    def key(self) -> bytes:
        key = self.folder / "cluster.key"
        return key.read_bytes() if key.exists() else b""
