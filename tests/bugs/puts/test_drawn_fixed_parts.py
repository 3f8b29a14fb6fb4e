"""Drawn histories of a model with fixed arrays, compared with plain arrays.

- Every step that opens has the grid that the ranks were given, and its own fields and time.
- A refused call leaves no trace.
- The same calls and values finish every step, however often and wherever the ranks restart.
- Other fixed values open nothing without a rewind, also after a reboot or an import.
"""

import os
import random
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import numpy as np
import pytest
from numpy.typing import NDArray

import sluice
from lab import Lab, error_of
from sluice import errors

CELLS, BLOCK, STEPS, FILL = 12, 2, 5, -1.0
FIXED = ("x", "y", "n")
SEEDS = int(os.environ.get("SLUICE_FIXED_SEEDS", "40"))
Call = list[sluice.Piece]


@dataclass
class Model:
    ranks: int
    calls: list[list[str]]  # The arrays of each call of a step, of which the last seals.
    owners: list[list[int]]  # By step and block. Land has none of the ranks.
    is_listed: bool
    gives_always: bool

    @classmethod
    def drawn(cls, draw: random.Random) -> "Model":
        ranks, names = draw.randint(1, 3), [*FIXED, "t", "u", "time"]
        calls: list[list[str]] = [[] for _ in range(draw.randint(1, 5))]
        for name in names:
            draw.choice(calls).append(name)
        land = draw.randrange(2 * CELLS // BLOCK)
        owners: list[list[int]] = []
        for step in range(STEPS):
            moved = [-1 if n == land else draw.randrange(ranks) for n in range(CELLS // BLOCK)]
            owners.append(moved if step == 0 or draw.random() < 0.2 else owners[-1])
        return cls(ranks, calls, owners, draw.random() < 0.4, draw.random() < 0.15)

    def declaration(self) -> sluice.Declaration:
        arrays = [sluice.Array(n, "f8", CELLS, fill=FILL, fixed=n in FIXED) for n in "txuy"]
        arrays += [
            sluice.Array(n, "f8", fill=FILL, shared=True, fixed=n in FIXED) for n in ("n", "time")
        ]
        return sluice.Declaration(arrays, participants=self.ranks, consumers={"g": 1})

    def values(self, name: str, step: int) -> NDArray[np.float64]:
        first = 100.0 * ord(name[0]) + (0 if name in FIXED else 10_000 * step)
        if name in ("n", "time"):
            return np.array(first)
        is_land = np.repeat(self.owners[0], BLOCK) < 0
        return np.where(is_land, FILL, first + np.arange(CELLS))

    def pieces(self, name: str, step: int, rank: int, shift: float = 0) -> Call:
        values = self.values(name, step) + shift
        if values.ndim == 0:
            return [sluice.Piece(name, values)]
        cells = np.flatnonzero(np.repeat(self.owners[step], BLOCK) == rank)
        if self.is_listed:
            return [sluice.Piece(name, values[cells], sluice.IndexList(cells))]
        blocks = [sluice.Piece(name, values[at : at + BLOCK], (int(at),)) for at in cells[::BLOCK]]
        return blocks or [sluice.Piece(name, values[:0], (0,))]

    def calls_of(self, step: int, rank: int, is_first: bool) -> list[Call]:
        gives = is_first or self.gives_always or self.owners[step] != self.owners[step - 1]
        named = [[name for name in call if gives or name not in FIXED] for call in self.calls]
        return [[p for name in call for p in self.pieces(name, step, rank)] for call in named]


class History:
    def __init__(self, client: sluice.Client, seed: int) -> None:
        self.client, self.stream, self.draw = client, f"s{seed}", random.Random(seed)
        self.model = Model.drawn(self.draw)
        self.layout = self.model.declaration()
        self.aborted: set[int] = set()
        self.run = "first"
        self.writers: dict[int, sluice.Writer] = {}
        self.begun_at: dict[int, int] = {}

    def open(self, rank: int, step: int) -> None:
        self.writers[rank] = self.client.writer(self.stream, rank, run=self.run)
        self.begun_at[rank] = step

    def persist(self, step: int, call: Callable[..., object]) -> None:
        """A call that may first be cut short, and whose step may have been aborted."""
        ends = (errors.AbortedError,) if step in self.aborted else ()
        if self.draw.random() < 0.2:
            with suppress(errors.RetryableError, *ends):
                call(timeout=self.draw.choice([0, 0.001]))
        with suppress(*ends):
            call(timeout=60)

    def put(self, step: int, rank: int, made: int | None = None) -> None:
        """It makes the rank's calls of the step in one of its ways, or only the first `made`."""
        writer, draw = self.writers[rank], self.draw
        calls = self.model.calls_of(step, rank, step == self.begun_at[rank])
        seals = [made is None and call is calls[-1] for call in calls][:made]
        # Without a declaration, a put to an aborted step cannot tell which arrays to keep.
        layout = None if step not in self.aborted and draw.random() < 0.2 else self.layout
        if layout is None:
            self.client.declare(self.stream, step, self.layout)
        # A draft's seal has no pieces of its own, so it is a repeat only of such a seal.
        way = draw.choice(["blocking", "started", *["draft"] * (not self.model.calls[-1])])
        if way == "draft" and made is None:
            draft = writer.begin(step, layout)
            for call in calls:
                self.persist(step, partial(draft.add, call, buffer=draw.choice([None, 1000])))
            return self.persist(step, draft.seal)
        if way == "blocking":
            for call, seal in zip(calls, seals, strict=False):
                self.persist(step, partial(writer.put, step, call, layout, seal=seal))
            return None
        started = []
        for call, seal in zip(calls, seals, strict=False):
            buffer = draw.choice([None, 1000])
            started.append(writer.start_put(step, call, layout, seal=seal, buffer=buffer))
            if step in self.aborted:  # Or the next call would only raise this one's error.
                assert error_of(started.pop().wait)
        for put in started:
            put.wait()
        return None

    def be_refused(self, step: int, rank: int) -> None:
        """It has a wrong time, and a grid that overlaps itself."""
        wrong = [sluice.Piece("x", np.zeros(3), (at,)) for at in (0, 2)]
        wrong += self.model.pieces("time", step, rank, shift=1)
        put = partial(self.writers[rank].put, step, wrong, self.layout, seal=False)
        assert isinstance(error_of(put), errors.OverlapError | errors.ConflictError)

    def restart(self, step: int, ranks: list[int]) -> None:
        """The ranks die within the step, and come back to it from an earlier one."""
        for rank in ranks:
            made = self.draw.randrange(len(self.model.calls) + 1)
            self.put(step, rank, None if made == len(self.model.calls) else made)
        if len(ranks) == self.model.ranks and self.draw.random() < 0.5:
            self.run += "+"
        first = self.draw.randint(0, step)
        for rank in ranks:
            self.open(rank, first)
        for earlier in range(first, step):
            for rank in ranks:
                self.put(earlier, rank)

    def play(self) -> None:
        ranks, draw = list(range(self.model.ranks)), self.draw
        for rank in ranks:
            self.open(rank, 0)
        for step in range(STEPS):
            if draw.random() < (0.5 if step == 0 else 0.1):
                self.client.declare(self.stream, step, self.layout)
                self.client.abort(self.stream, step)
                self.aborted.add(step)
            elif draw.random() < 0.3:
                self.be_refused(step, draw.choice(ranks))
            while draw.random() < 0.4:
                self.restart(step, draw.choice([ranks, [draw.choice(ranks)]]))
            for rank in draw.sample(ranks, len(ranks)):
                for _ in range(draw.choice([1, 1, 2, 3])):
                    self.put(step, rank)
        for writer in self.writers.values():
            writer.detach()

    def compare(self) -> None:
        for step in sorted(set(range(STEPS)) - self.aborted):
            opened = self.client.observer(self.stream, timeout=5).open(step)
            for array in self.layout.arrays:
                got, wanted = opened[array.name][...], self.model.values(array.name, step)
                assert np.array_equal(got, wanted), (step, array.name, got)

    def put_other_values(self, client: sluice.Client) -> None:
        for rank in range(self.model.ranks):
            pieces = [p for n in FIXED for p in self.model.pieces(n, 0, rank, shift=n == "y")]
            client.writer(self.stream, rank, run="other").put(STEPS, pieces, self.layout)


@pytest.mark.parametrize("move", ["reboot", "import"])
def test_drawn_fixed_parts(lab: Lab, move: str) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    histories = [History(client, 2 * seed + (move == "import")) for seed in range(SEEDS)]
    for history in histories:
        print(history.stream, history.model)
        history.play()
        history.compare()
        reader = client.reader(history.stream, "g")
        for step in sorted(set(range(STEPS)) - history.aborted):
            reader.open(step).release()
        client.close_stream(history.stream)

    if move == "reboot":
        client.subscribe("other", "g")  # This waits until the ledger is on disk.
        cluster.reboot()
    else:
        cluster.sluice("export", "--to", "saved").must()
        cluster = lab.up("--nodes", 3, name="second")
        cluster.sluice("import", "--from", "saved", "--keep-open").must()
    client = cluster.connect()
    for history in histories:
        if len(history.aborted) < STEPS:
            error = error_of(partial(history.put_other_values, client))
            assert isinstance(error, errors.ConflictError), (history.stream, error)
