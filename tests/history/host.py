"""One node of a cluster on separate machines, and what can be done to it from its own host."""

import shutil
import subprocess
from collections.abc import Sequence
from pathlib import Path

from .cluster import delete_flash, frozen, kill, limp, rot_flash, run_sluice
from .commands import Keepsake, log_command
from .faults import LIMP_SECONDS
from .machine import MachineLog
from .record import Event

FIRST_HOST = 1000  # Its number in the record, past those of the client machines.
VERBS = (
    *("start", "kill", "clear_memory", "clear_disk", "back_up", "restore"),
    *("rot_flash", "delete_flash", "limp", "try_down"),
)


class Host:
    def __init__(
        self, sluice: Path, cluster: Path, node: int, folders: Sequence[Path], options: list[str]
    ) -> None:
        """The folders are for the node's memory, for its disk, and for this host's record."""
        self._sluice = sluice
        self._cluster = cluster
        self._id = node
        self._memory, self._disk, self._out = folders
        self._options = options
        self._pid_file = self._out / f"node-{node}.pid"
        self._out.mkdir(parents=True, exist_ok=True)

    def start(self) -> None:
        self._memory.mkdir(parents=True, exist_ok=True)
        command = [str(self._sluice), "node", f"--cluster={self._cluster}", f"--id={self._id}"]
        command += [f"--state-dir={self._disk}", f"--memory-dir={self._memory}", *self._options]
        with (self._out / f"node-{self._id}.log").open("a") as log:
            node = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        self._pid_file.write_text(str(node.pid))

    def kill(self) -> None:
        kill(self._nodes(), leaving=self._id)

    def clear_memory(self) -> None:
        shutil.rmtree(self._memory)

    def clear_disk(self) -> None:
        shutil.rmtree(self._disk)

    def back_up(self) -> None:
        for folder in (self._memory, self._disk):
            shutil.copytree(folder, folder.with_suffix(".old"))

    def restore(self) -> None:
        for folder in (self._memory, self._disk):
            shutil.rmtree(folder)
            folder.with_suffix(".old").rename(folder)

    def rot_flash(self) -> None:
        with frozen(self._nodes()):
            rot_flash([str(self._disk)])

    def delete_flash(self) -> None:
        with frozen(self._nodes()):
            delete_flash([str(self._disk)])

    def limp(self) -> None:
        limp(self._nodes(), LIMP_SECONDS, pause_seconds=0.05)

    def try_down(self) -> None:
        """While the node runs, and again once it is killed."""
        keepsake = Keepsake(self._sluice, self._cluster)
        attempts = [run_sluice(self._sluice, "down", f"--dir={self._disk}")]
        self.kill()
        attempts.append(run_sluice(self._sluice, "down", f"--dir={self._disk}"))
        kept = keepsake.is_intact() and any(self._memory.rglob("arena"))
        self.start()
        log = MachineLog(self._out, FIRST_HOST + self._id, notes=True)
        for ended in attempts:
            log_command(log, ended, kept=kept, must_refuse=True)
        keepsake.release()

    def _nodes(self) -> list[Event]:
        return [{"id": self._id, "pid": int(self._pid_file.read_text())}]
