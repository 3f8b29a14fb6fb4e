"""A cluster from `sluice init`, whose nodes are started one by one, each with its own options."""

import os
import shutil
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path

from history.network import Network
from lab.cluster import Cluster, Status
from lab.commands import SLUICE, run
from lab.waiting import eventually

CONTROL_PORT = 7000
DATA_PORT = 7001
THREE = range(3)  # The nodes of the usual cluster.


class Nodes(Cluster):
    """Node i has an address of its own, and unless its options say otherwise is on host "hi"."""

    def __init__(
        self,
        folder: Path,
        founders: int,
        options: Sequence[object],
        init: Sequence[object],
        network: Network | None,
        program: Path = SLUICE,
    ) -> None:
        super().__init__(folder, program)
        self.founders = founders
        self.awaits_notes = True
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self._options = options
        self._own_options: dict[int, Sequence[object]] = {}
        self._network = network
        listed = [f"{self.address(node)}:{CONTROL_PORT}" for node in range(founders)]
        run(program, "init", "--dir", folder, *init, *listed).must()

    def address(self, node: int) -> str:
        if self._network:
            return self._network.address(node)
        return f"127.1.{node // 250}.{1 + node % 250}"

    def state_folder(self, node: int) -> Path:
        return self.folder.with_name(f"{self.folder.name}-node-{node}")

    def memory_folder(self, node: int) -> Path:
        return Path("/dev/shm") / self.state_folder(node).name

    def log_file(self, node: int) -> Path:
        return self.state_folder(node).with_suffix(".log")

    def start(self, node: int, *options: object, flags: Sequence[str] = ()) -> None:
        """Does not wait. The options are pairs, which replace the common ones and are kept."""
        if options:
            self._own_options[node] = options
        chosen = [
            *("--cluster", self.file, "--id", node, "--host", f"h{node}", "--threads", 1),
            *("--interface", self.address(node), "--data-port", DATA_PORT),
            *("--state-dir", self.state_folder(node), "--memory-dir", self.memory_folder(node)),
            *("--memory", "64MiB", "--flash", 0),
            *self._options,
            *self._own_options.get(node, ()),
        ]
        last_values = dict(zip(chosen[::2], chosen[1::2], strict=True))
        place = self._network.on(node) if self._network else []
        words = [
            *place,
            self.program,
            "node",
            *(word for pair in last_values.items() for word in pair),
        ]
        with self.log_file(node).open("ab") as log:
            # In the test's session, a busy test would starve it of the processor.
            self.processes[node] = subprocess.Popen(
                [*map(str, words), *flags], stdout=log, stderr=log, start_new_session=True
            )

    def start_all(self) -> None:
        """Starts the founders that are not running, and waits until the cluster is protected."""
        for node in range(self.founders):
            if node not in self.running():
                self.start(node)
        self.await_protected(len(self.running()))

    def await_protected(self, nodes: int | None = None) -> Status:
        """The first time, each node also gets the time to write its ledger and note the founding.

        Neither `protected` nor a put waits for the slowest disk.
        """
        status = super().await_protected(nodes)
        if self.awaits_notes and self.program == SLUICE and os.access(self.folder, os.W_OK):
            noting = [n for n in self.running() if "--cluster" not in self._own_options.get(n, ())]
            notes = [self.folder / f"cluster.founded-{node}" for node in noting]
            eventually(lambda: all(map(Path.exists, notes)), 10)  # A disk may be full.
        self.awaits_notes = False
        return status

    def found_anew(self, *nodes: int) -> None:
        """Starts these nodes, or the founders, which are all empty, and accepts the loss."""
        listed = nodes or tuple(range(self.founders))
        for node in listed:
            self.start(node)
        self.accept_loss(*listed)
        self.await_protected(len(listed))

    def running(self) -> list[int]:
        return [node for node, process in self.processes.items() if process.poll() is None]

    def pause(self, *nodes: int) -> None:
        self._signal(nodes, signal.SIGSTOP)

    def resume(self, *nodes: int) -> None:
        self._signal(nodes, signal.SIGCONT)

    def kill(self, *nodes: int, how: signal.Signals = signal.SIGKILL) -> None:
        self._signal(nodes, how)
        self.resume(*nodes)
        for node in nodes:
            self.processes[node].wait()

    def stop(self) -> None:
        """All of them, in good order."""
        self.kill(*self.running(), how=signal.SIGTERM)

    def power_off(self, *nodes: int) -> None:
        """Their hosts lose their memory, and keep their disks."""
        self.kill(*nodes)
        for node in nodes:
            shutil.rmtree(self.memory_folder(node), ignore_errors=True)

    def wipe(self, *nodes: int) -> None:
        """They lose their disks too."""
        self.power_off(*nodes)
        for node in nodes:
            shutil.rmtree(self.state_folder(node), ignore_errors=True)

    def _signal(self, nodes: Sequence[int], number: signal.Signals) -> None:
        for node in nodes:
            self.processes[node].send_signal(number)
