"""An operator's commands that would delete unreleased steps, given without --discard."""

import os
import re
import shutil
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from uuid import uuid4

from .changes import Changes
from .cluster import Ended, is_settled, kill, output_of, reboot, remains_of, run_sluice, wipe
from .machine import MachineLog
from .nemesis import Fault, Nemesis
from .record import Event

KEEPSAKE_BYTES = 2 << 20  # Its stripes reach most nodes.
REFUSED = 1  # the exit code

Attempt = Callable[..., Ended]


class Keepsake:
    """A step that nobody else releases, so that the cluster is sure to hold one."""

    def __init__(self, sluice: Path, cluster: Path) -> None:
        self._sluice = sluice
        self._step = f"--cluster={cluster}", f"keepsake-{uuid4()}", "0"
        self._data = os.urandom(KEEPSAKE_BYTES)
        sizes = f"--bytes={KEEPSAKE_BYTES}", "--participants=1", "--consumers=1"
        output_of(self._run("declare", *sizes))
        output_of(self._run("put", "--participant=0", "--offset=0", "-", stdin=self._data))

    def is_intact(self) -> bool:
        got = self._run("get", "--consumer=0", "-o", "-")
        return got.returncode == 0 and got.stdout == self._data

    def release(self) -> None:
        output_of(self._run("release", "--consumer=0"))

    def _run(self, verb: str, *words: str, stdin: bytes = b"") -> Ended:
        return run_sluice(self._sluice, verb, *self._step, *words, stdin=stdin)


def log_command(log: MachineLog, ended: Ended, *, kept: bool, must_refuse: bool) -> None:
    message = ended.stderr.decode(errors="replace").strip()
    log.write(
        "command",
        words=" ".join(ended.args[1:]),
        exit_code=ended.returncode,
        message=message,
        names_the_step=bool(re.search(r"\bstep \d+ of", message)),
        kept=kept,
        must_refuse=must_refuse,
    )


class Commands:
    def __init__(self, nemesis: Nemesis, changes: Changes) -> None:
        self._nemesis = nemesis
        self._changes = changes
        self._cluster = nemesis.cluster
        self._random = nemesis.random
        self._settled: Event = {}  # the status as the present attempt began

    def deck(self) -> list[Fault]:
        downs: list[Fault] = [self.down, self.down_once_stopped, self.down_where_it_was]
        return [*downs, self.discard_a_copy, self.remove_a_last_copy, self.remove_while_draining]

    def down(self, _nodes: list[Event]) -> None:
        with self._trying(must_refuse=True) as attempt:
            attempt("down", f"--dir={self._cluster.folder}")

    def down_once_stopped(self, nodes: list[Event]) -> None:
        """Only the files can then say what is unreleased, and some of those may be gone."""
        with self._trying(must_refuse=True) as attempt:
            if self._random.randrange(2):
                reboot(nodes)
            else:
                kill(nodes)
            ids = {node["id"] for node in nodes}
            kill([node for node in self._everyone if node["id"] not in ids])
            attempt("down", f"--dir={self._cluster.folder}")
            self._nemesis.restart()

    def down_where_it_was(self, _nodes: list[Event]) -> None:
        """The folder is moved aside, but the nodes' memory stays where it is."""
        folder = self._cluster.folder
        with self._trying(must_refuse=False) as attempt:
            kill(self._everyone)
            moved = folder.rename(folder.with_name("moved"))
            attempt("down", f"--dir={folder}")
            moved.rename(folder)
            self._nemesis.restart()

    def discard_a_copy(self, _nodes: list[Event]) -> None:
        """Even --discard concerns only the folder that it is given."""
        copy = self._cluster.folder.with_name("copy")
        with self._trying(must_refuse=False) as attempt:
            # Files come and go meanwhile.
            subprocess.run(
                ["cp", "-a", self._cluster.folder, copy], capture_output=True, check=False
            )
            attempt("down", f"--dir={copy}", "--discard")
            shutil.rmtree(copy, ignore_errors=True)

    def remove_a_last_copy(self, nodes: list[Event]) -> None:
        """The node has only crashed, while the whole cover is spent on others."""
        leaver, log = nodes[0], self._nemesis.log
        self._changes.make_room_to_leave(leaver)
        with self._trying(must_refuse=False) as attempt:
            log.write("leaving", node=leaver["id"])
            if self._remove_among_losses(leaver, attempt) == 0:
                log.write("left", node=leaver["id"], remains=[])
                self._nemesis.restart()
                self._changes.join()
            else:
                log.write("staying", node=leaver["id"])
                self._nemesis.restart()

    def remove_while_draining(self, nodes: list[Event]) -> None:
        """Unless `remove` refuses, the node keeps its files, and the drain may have to say so."""
        exit_code = REFUSED
        draining = self._changes.draining(nodes[0], removed=lambda: exit_code != REFUSED)
        with self._trying(must_refuse=False) as attempt, draining:
            exit_code = self._remove_among_losses(nodes[0], attempt)
            self._nemesis.restart()

    def take_down(self) -> None:
        """Once the load has ended. With every step released, `down` needs no --discard."""
        nodes = self._cluster.await_health()["nodes"]
        discard = ["--discard"] if self._random.randrange(2) else []
        if discard:
            self._keepsake()
        if self._random.randrange(2):
            kill(nodes)
        ended = run_sluice(self._cluster.sluice, "down", f"--dir={self._cluster.folder}", *discard)
        remains = [each for node in nodes for each in remains_of(node)]
        message = ended.stderr.decode(errors="replace")
        self._nemesis.log.write("taken_down", message=message, remains=remains)

    def _remove_among_losses(self, leaver: Event, attempt: Attempt) -> int:
        others = [node for node in self._everyone if node["id"] != leaver["id"]]
        lost = self._nemesis.victims(self._settled | {"nodes": others})
        voters = sum(node["voter"] for node in self._everyone)
        if 2 * sum(node["voter"] for node in [leaver, *lost]) >= voters:
            lost = []  # Without a quorum nothing is removed.
        self._nemesis.announce("lose_more", lost)
        kill([leaver, *lost], leaving=leaver["id"])
        wipe(lost)
        words = "remove", str(leaver["id"]), f"--cluster={self._cluster.file}", "--wait=15"
        return attempt(*words).returncode

    def _keepsake(self) -> Keepsake:
        return Keepsake(self._cluster.sluice, self._cluster.file)

    @property
    def _everyone(self) -> list[Event]:
        return list(self._settled["nodes"])

    @contextmanager
    def _trying(self, *, must_refuse: bool) -> Iterator[Attempt]:
        """The body makes its attempts, and leaves every node running."""
        keepsake = self._keepsake()
        self._settled = self._cluster.await_health(is_settled)
        attempts: list[Ended] = []

        def attempt(*words: str) -> Ended:
            attempts.append(run_sluice(self._cluster.sluice, *words))
            return attempts[-1]

        kept = False
        try:
            yield attempt
            kept = keepsake.is_intact()
        finally:
            for ended in attempts:
                log_command(self._nemesis.log, ended, kept=kept, must_refuse=must_refuse)
        keepsake.release()
