"""A cluster behind a backlog of unread steps."""

import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import sluice
from lab import MIB, Lab, Network, Status, noise, shell

RANKS = 8
SMALL_FRAGMENTS = ("--min-fragment", "4KiB", "--max-fragment", "4KiB")


class Model:
    """Puts and checks steps of one stream, from RANKS threads."""

    def __init__(self, stream: str, step_bytes: int, put_bytes: int = 16 * MIB) -> None:
        self._stream = stream
        self._data = np.frombuffer(noise(put_bytes + MIB), np.uint8)
        self._put_bytes = put_bytes
        self._puts = max(step_bytes // put_bytes // RANKS, 1) * RANKS
        self._declaration = sluice.Declaration(
            [sluice.Array("a", "uint8", (self._puts * put_bytes,))],
            participants=RANKS,
            consumers={"g": RANKS},
            queue_limit=0,
        )
        self.connect()
        self._pool = ThreadPoolExecutor(RANKS)

    def connect(self) -> None:
        """Each client chooses its own nodes, so new ones stand in for a large job's many."""
        self._clients = [sluice.connect() for _ in range(RANKS)]
        self._writers = [
            client.writer(self._stream, participant=rank, run="model")
            for rank, client in enumerate(self._clients)
        ]

    def detach(self) -> None:
        for writer in self._writers:
            writer.detach()

    def _piece(self, step: int, put: int) -> "np.ndarray[tuple[int], np.dtype[np.uint8]]":
        return self._data[(step * self._puts + put) % MIB :][: self._put_bytes]

    def put(self, step: int) -> None:
        def by(rank: int) -> None:
            for put in range(rank, self._puts, RANKS):
                self._writers[rank].put(
                    step,
                    {"a": self._piece(step, put)},
                    self._declaration,
                    start=(put * self._put_bytes,),
                    seal=put + RANKS >= self._puts,
                )

        list(self._pool.map(by, range(RANKS)))

    def take(self, step: int) -> None:
        """Checks every byte, and releases the step."""

        def by(rank: int) -> None:
            with self._clients[rank].reader(self._stream, "g", rank).open(step) as opened:
                for put in range(rank, self._puts, RANKS):
                    got = opened["a"][put * self._put_bytes : (put + 1) * self._put_bytes]
                    assert np.array_equal(got, self._piece(step, put))
                opened.release()

        list(self._pool.map(by, range(RANKS)))


class FullSite:
    def __init__(
        self,
        lab: Lab,
        memory: Sequence[int],
        init: Sequence[object] = (),
        network: Network | None = None,
        nodes_per_host: int = 1,
        flash: int = 0,
    ) -> None:
        shell(f"mount -o remount,size={2 * sum(memory)} /dev/shm")
        self.count = len(memory)
        self.cluster = lab.nodes(
            self.count, "--threads", 4, "--flash", flash, init=init, network=network
        )
        for node, size in enumerate(memory):
            self.cluster.start(node, "--memory", size, "--host", f"h{node // nodes_per_host}")
        self.await_protected()
        self.steps = 0

    def fill(self, total_bytes: int, steps: int) -> None:
        self.model = Model("s", total_bytes // steps, min(16 * MIB, total_bytes // steps // RANKS))
        self.steps = steps
        for step in range(steps):
            self.model.put(step)
            self.model.detach()
            self.model.connect()

    def check(self) -> None:
        for step in range(self.steps):
            self.model.take(step)

    def await_protected(self) -> Status:
        """With the processes that run now."""
        pids = {self.cluster.processes[node].pid for node in self.cluster.running()}

        def holds(status: Status) -> bool:
            up = {node["pid"] for node in status["nodes"] if node["state"] == "up"}
            return bool(status["protected"]) and up == pids

        return self.cluster.await_status(holds, 400)


class Turns:
    """Times the control loops of the nodes that start from now on."""

    def __init__(self, lab: Lab) -> None:
        self._file = lab.folder / "turns"
        source = Path(__file__).with_name("longest_turn.c")
        shell(f"cc -O1 -shared -fPIC {source} -o {lab.folder}/turns.so")
        os.environ.update(TURNS_FILE=str(self._file), LD_PRELOAD=f"{lab.folder}/turns.so")

    def begin(self) -> None:
        """Later processes are not timed."""
        os.environ.pop("LD_PRELOAD", None)
        self._file.write_text("")

    def milliseconds(self) -> list[float]:
        """The longest first."""
        return sorted(map(float, ["0", *self._file.read_text().split()]), reverse=True)
