"""One client machine's own log, and what it watches: the cluster, its peers and its own load."""

import json
import socket
import struct
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from .record import CROWD, Event

BEACON = struct.Struct("<iq")  # the sender's number and its clock
BEACON_SECONDS = 0.005
IDLE_PROGRAM = (sys.executable, "-I", "-S", "-c", "")  # It takes about 10 ms.
PROBE_SECONDS = 0.2
STALL_SECONDS = 0.1
NODE_FIELDS = ("id", "host", "rack", "pid", "up", "state", "leader", "voter", "times_declared_dead")
NODE_SIZES = ("memory_used", "flash_used", "peak_rss_bytes")
BUFFER_FIELDS = (
    "stream",
    "step",
    "attempt",
    "state",
    "written_bytes",
    "memory_bytes",
    "flash_bytes",
    "moving_bytes",
    "durable",
)


class MachineLog:
    """Thread-safe. One process writes the machine's own log. Any may add to its `notes`."""

    def __init__(self, folder: Path, machine: int, *, notes: bool = False) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.folder = folder
        self.machine = machine
        self.path = folder / f"{'notes' if notes else 'machine'}-{machine}.jsonl"
        self.path.touch(exist_ok=notes)
        self._lock = threading.Lock()

    def write(self, kind: str, **details: Any) -> None:
        with self._lock, self.path.open("a") as file:
            event = {"type": kind, "ns": time.monotonic_ns(), **details}
            print(json.dumps(event, separators=(",", ":")), file=file)


def fetch_status(sluice: Path, cluster: Path) -> Event | None:
    command = [str(sluice), "status", "--json", "--wait", "2s", "--cluster", str(cluster)]
    result = subprocess.run(command, capture_output=True, check=False, timeout=60)
    return json.loads(result.stdout) if result.returncode == 0 else None


def log_status(log: MachineLog, status: Event | None, asked_ns: int) -> None:
    if status is None:
        log.write("no_status")
        return
    log.write(
        "status",
        asked_ns=asked_ns,
        quorum=status["quorum"],
        founding=status["founding"],
        awaiting=status["awaiting"],
        protected=status["protected"],
        losses_covered=status["losses_covered"],
        survives=status["survives"],
        rack_protected=status["rack_protected"],
        data_fragments=status["data_fragments"],
        parity_fragments=status["parity_fragments"],
        failure_domain=status["failure_domain"],
        nodes=[{name: node[name] for name in NODE_FIELDS + NODE_SIZES} for node in status["nodes"]],
        streams=[each["name"] for each in status["streams"] if not each["name"].startswith(CROWD)],
        buffers=[{name: each[name] for name in BUFFER_FIELDS} for each in status["buffers"]],
    )


def log_stalls(log: MachineLog, stop: threading.Event) -> None:
    """Logs when a program that does nothing, and so cannot wait for Sluice, ran far too slowly."""
    since_ns = time.monotonic_ns()
    while not stop.wait(PROBE_SECONDS):
        subprocess.run(IDLE_PROGRAM, check=True)
        now_ns = time.monotonic_ns()
        if (now_ns - since_ns) / 1e9 > PROBE_SECONDS + STALL_SECONDS:
            log.write("stall", since_ns=since_ns)
        since_ns = now_ns


def exchange_beacons(log: MachineLog, peers: list[tuple[str, int]], stop: threading.Event) -> None:
    """Sends this machine's clock to the others, and logs theirs. Beacons may be lost or late."""
    addresses = [(socket.gethostbyname(host), port) for host, port in peers]
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as link:
        link.bind(addresses.pop(log.machine))
        link.setblocking(False)
        while not stop.wait(BEACON_SECONDS):
            with suppress(OSError):  # Nothing more has arrived, or a peer is cut off.
                for address in addresses:
                    link.sendto(BEACON.pack(log.machine, time.monotonic_ns()), address)
                while True:
                    sender, sent_ns = BEACON.unpack(link.recv(BEACON.size))
                    log.write("beacon", sender=sender, sent_ns=sent_ns)
