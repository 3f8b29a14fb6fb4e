"""A cluster on this machine, and what can be done to its nodes."""

import os
import re
import select
import shutil
import signal
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from .liveness import is_healthy, is_whole
from .machine import fetch_status
from .record import Event, domain_of

EXIT_SECONDS = 10  # for a drained node
BLOCK_BYTES = 4096  # Each has a checksum of its own.


Ended = subprocess.CompletedProcess[bytes]


class ClusterError(Exception):
    """The cluster did not start or did not recover, or a node died by itself."""


class CommandError(ClusterError):
    def __init__(self, ended: Ended) -> None:
        super().__init__(f"sluice {ended.args[1]} failed: {ended.stderr.decode()}")
        self.exit_code = ended.returncode


def run_sluice(sluice: Path, *words: str, stdin: bytes = b"") -> Ended:
    return subprocess.run([str(sluice), *words], input=stdin, capture_output=True, check=False)


def output_of(ended: Ended) -> str:
    if ended.returncode:
        raise CommandError(ended)
    return ended.stdout.decode()


def flags_of(options: dict[str, str | None]) -> list[str]:
    return [f"--{name}={value}" for name, value in options.items() if value]


class LocalCluster:
    def __init__(self, sluice: Path, folder: Path, patience: float) -> None:
        self.folder = folder
        self.file = folder / "cluster.json"
        self.sluice = sluice
        self._patience = patience

    def found(self, options: dict[str, str | None]) -> None:
        """They are those of `sluice up`, without their dashes."""
        self._run("up", f"--dir={self.folder}", *flags_of(options))

    def up(self) -> None:
        """Starts the nodes that are not running."""
        self._run("up", f"--dir={self.folder}")

    def up_accepting_loss(self) -> None:
        """The same, as an operator who gives up the folders that the cluster says it waits for."""

        def waits_for_folders(status: Event) -> bool:
            return "Mount them" in status["awaiting"]

        with ThreadPoolExecutor() as pool:
            starting = pool.submit(self.up)
            while not starting.done():
                if self.await_status(waits_for_folders, 0.5):
                    self.accept_loss()
            starting.result()

    def accept_loss(self) -> None:
        self._run("recover", "--accept-loss", f"--cluster={self.file}")

    def down(self) -> None:
        self._run("down", f"--dir={self.folder}", "--discard")

    def add(self) -> int:
        return int(self._run("add", f"--dir={self.folder}", f"--wait={self._patience}"))

    @contextmanager
    def adding(self, members: set[int]) -> Iterator[None]:
        """From when the new node logs. `add` is then interrupted, since `up` would wait for it."""
        taken = {f"node-{node}" for node in members}

        def logs() -> set[tuple[Path, int]]:
            paths = self.folder.glob("node-*/node.log")
            others = (path for path in paths if path.parent.name not in taken)
            return {(path, path.stat().st_size) for path in others}

        before = logs()
        command = [str(self.sluice), "add", f"--dir={self.folder}"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as add:
            try:
                while add.poll() is None and logs() == before:
                    time.sleep(0.002)
                yield
            finally:
                add.terminate()

    def dismiss(self, verb: str, node: int, *options: str) -> None:
        """`drain` or `remove`."""
        self._run(verb, str(node), f"--cluster={self.file}", f"--wait={self._patience}", *options)

    def await_health(self, wanted: Callable[[Event], bool] = is_healthy) -> Event:
        if status := self.await_status(wanted, self._patience):
            return status
        status = fetch_status(self.sluice, self.file)
        raise ClusterError(f"no status with {wanted.__name__} within {self._patience} s: {status}")

    def await_status(self, wanted: Callable[[Event], bool], seconds: float) -> Event | None:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            if (status := fetch_status(self.sluice, self.file)) and wanted(status):
                for node in status["nodes"]:  # A disk holds the copy of the ledger too.
                    node["data_dirs"].append(str(self.folder / f"node-{node['id']}/ledger"))
                return status
            time.sleep(0.05)
        return None

    def check_for_crashes(self) -> None:
        for path in self.folder.glob("node-*/crash.log"):
            if last_words := path.read_text():
                raise ClusterError(f"{path}: {last_words}")

    def _run(self, verb: str, *options: str) -> str:
        return output_of(run_sluice(self.sluice, verb, *options))


def open_process(node: Event) -> int:
    """On a busy machine, the id of a process that has ended goes to another within seconds."""
    with suppress(OSError):
        command = Path(f"/proc/{node['pid']}/cmdline").read_bytes()
        if re.search(rb"\0node\0.*--id[=\0]%d\0" % node["id"], command):
            return os.pidfd_open(node["pid"])
    raise ProcessLookupError(f"node {node['id']} no longer runs as process {node['pid']}")


def kill(nodes: list[Event], leaving: int | None = None) -> None:
    """Returns when the processes are gone. Only one that is `leaving` may have gone already."""
    handles = []
    for node in nodes:
        with suppress(*([ProcessLookupError] if node["id"] == leaving else [])):
            handle = open_process(node)
            handles.append(handle)
            signal.pidfd_send_signal(handle, signal.SIGKILL)
    for handle in handles:
        select.select([handle], [], [])
        os.close(handle)


@contextmanager
def frozen(nodes: list[Event]) -> Iterator[None]:
    try:
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


def freeze(nodes: list[Event], seconds: float) -> None:
    with frozen(nodes):
        time.sleep(seconds)


def limp(nodes: list[Event], seconds: float, pause_seconds: float) -> None:
    """The nodes run for a fifth of the time."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        freeze(nodes, pause_seconds)
        time.sleep(pause_seconds / 4)


def reboot(nodes: list[Event], leaving: int | None = None) -> None:
    """Leaves the nodes stopped, with only what they had on disk, and zeros after the ledger."""
    kill(nodes, leaving)
    delete_memory_folders(nodes)
    for folder in folders_of(nodes):
        for path in Path(folder).glob("ledger.copy"):
            os.truncate(path, path.stat().st_size + BLOCK_BYTES // 2)


def delete_memory_folders(nodes: list[Event]) -> None:
    for node in nodes:
        shutil.rmtree(node["data_dirs"][0], ignore_errors=True)


def spill_files(folders: Iterable[str]) -> list[Path]:
    return [path for folder in folders for path in Path(folder).rglob("segment*")]


def rot_flash(folders: Iterable[str]) -> int:
    """Damages every block of every spill file, and returns the number of files."""
    paths = spill_files(folders)
    for path in paths:
        with suppress(FileNotFoundError), path.open("r+b") as file:
            for offset in range(BLOCK_BYTES // 2, os.fstat(file.fileno()).st_size, BLOCK_BYTES):
                os.pwrite(file.fileno(), b"rot!", offset)
    return len(paths)


def delete_flash(folders: Iterable[str]) -> int:
    paths = spill_files(folders)
    for path in paths:
        path.unlink(missing_ok=True)
    return len(paths)


def wipe(nodes: list[Event]) -> None:
    for folder in folders_of(nodes):
        with suppress(FileNotFoundError):
            shutil.rmtree(folder)


def folders_of(nodes: list[Event]) -> list[str]:
    return [folder for node in nodes for folder in node["data_dirs"]]


def domains_of(status: Event) -> list[list[Event]]:
    """The nodes that answer, by failure domain."""
    domains: dict[object, list[Event]] = defaultdict(list)
    for node in status["nodes"]:
        if node["up"]:
            domains[domain_of(node, status)].append(node)
    return list(domains.values())


def is_settled(status: Event) -> bool:
    """Healthy, and with as many voters as the manual gives for its domains."""
    domains = domains_of(status)
    five_fit = sum(min(2, len(domain)) for domain in domains) >= 5
    promised = 5 if five_fit else 4 if len(domains) == 4 else 3
    return is_whole(status) and sum(node["voter"] for node in status["nodes"]) == promised


def has_a_dead_node(status: Event) -> bool:
    return any(node["state"] == "dead" for node in status["nodes"])


def remains_of(node: Event) -> list[str]:
    """Gives a node that has left some time to clear up and exit, and lists what is still there."""
    deadline = time.monotonic() + EXIT_SECONDS
    while True:
        remains = [str(path) for folder in node["data_dirs"] for path in Path(folder).glob("*")]
        if is_running(node):
            remains.append(f"process {node['pid']}")
        if not remains or time.monotonic() > deadline:
            return remains
        time.sleep(0.05)


def is_running(node: Event) -> bool:
    try:
        os.close(open_process(node))
    except ProcessLookupError:
        return False
    return True
