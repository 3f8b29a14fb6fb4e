"""A running model outlasts an upgrade of all nodes, to a release whose messages have grown."""

import os
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from numpy.typing import NDArray

import sluice
from lab import BUILD, KIB, MIB, PATIENCE, Lab, LocalCluster, run, wait_until

LATER = Path(os.environ.get("SLUICE_LATER", BUILD / "bin/sluice_of_a_later_release"))
RANKS = 2
# By stream, each rank's bytes in a step: a put that its gateway stores, and one in several stripes.
STREAMS = {"tiny": 256, "small": 64 * KIB, "large": 2 * MIB}
STEPS_ON_EITHER_SIDE = 20


def values(stream: str, step: int) -> NDArray[np.uint8]:
    return np.random.default_rng(step).integers(0, 256, RANKS * STREAMS[stream], np.uint8)


class Model:
    """Producers and consumers of each stream, every one with a client of its own."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self.last_step: dict[str, int] = {}  # Once the model is to end.
        self._put = {(stream, rank): 0 for stream in STREAMS for rank in range(RANKS)}
        self._lock = threading.Lock()
        self.read_at: dict[str, list[float]] = {stream: [] for stream in STREAMS}

    def ranks(self) -> list[tuple[Callable[[str, int], None], str, int]]:
        return [(work, *rank) for work in (self._produce, self._consume) for rank in self._put]

    def end(self) -> None:
        with self._lock:
            for stream in STREAMS:
                self.last_step[stream] = max(self._put[stream, rank] for rank in range(RANKS))

    def _begins(self, stream: str, rank: int, step: int) -> bool:
        with self._lock:
            self._put[stream, rank] = step
            return step <= self.last_step.get(stream, step)

    def _produce(self, stream: str, rank: int) -> None:
        size = STREAMS[stream]
        array = sluice.Array("a", "uint8", (RANKS * size,))
        declared = sluice.Declaration(
            [array], participants=RANKS, consumers={"g": RANKS}, queue_limit=4
        )
        with self._cluster.connect().writer(stream, rank, run="model") as writer:
            step = 0
            while self._begins(stream, rank, step):
                own = values(stream, step)[rank * size :][:size]
                writer.put(step, [sluice.Piece("a", own, (rank * size,))], declared)
                step += 1

    def _consume(self, stream: str, rank: int) -> None:
        """Rank 0 reads all of each step, and rank 1 a thin selection."""
        wanted = slice(None, None, 1 + 63 * rank)
        number = -1
        for number, step in enumerate(self._cluster.connect().reader(stream, "g", rank)):
            assert step.number == number
            assert np.array_equal(step["a"][wanted], values(stream, number)[wanted])
            step.release()
            if rank == 0:
                self.read_at[stream].append(time.monotonic())
        assert number == self.last_step[stream]


def programs_of(cluster: LocalCluster) -> set[Path]:
    return {Path(f"/proc/{node['pid']}/exe").resolve() for node in cluster.nodes()}


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
def test_ranks_see_a_pause_and_no_error(lab: Lab, how: signal.Signals) -> None:
    cluster = lab.up("--nodes", 5)
    model = Model(cluster)
    with ThreadPoolExecutor(len(model.ranks())) as pool:
        ranks = [pool.submit(*rank) for rank in model.ranks()]

        def await_steps() -> None:
            goals = [(at, len(at) + STEPS_ON_EITHER_SIDE) for at in model.read_at.values()]
            wait_until(
                lambda: all(len(at) >= goal for at, goal in goals) or any(r.done() for r in ranks),
                "steps to be read",
            )

        try:
            await_steps()
            cluster.kill(how=how)
            run(LATER, "up", "--dir", cluster.folder, "--wait", PATIENCE).must()
            await_steps()
        finally:
            model.end()
        for rank in ranks:
            rank.result()
    assert programs_of(cluster) == {LATER.resolve()}
    for stream, read_at in model.read_at.items():
        print(f"{stream}: {len(read_at)} steps, and a pause of {np.diff(read_at).max():.2f} s")


def test_nodes_of_two_releases_do_not_mix(lab: Lab) -> None:
    cluster = lab.up()
    cluster.put(0, b"kept")
    cluster.kill(2, how=signal.SIGTERM)
    assert run(LATER, "up", "--dir", cluster.folder, "--wait", 5).code != 0
    assert cluster.gives(0, b"kept")
    logs = "".join(log.read_text() for log in cluster.folder.glob("node-*/node.log"))
    assert "run the same release on every node" in logs
