"""What a model pays for writing each variable with a call of its own.

Each rank is a process, and every value that is read is checked. The ways take turns, step by step,
so that a noisy machine slows them alike. The last line is JSON.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import sluice

Pieces = list[sluice.Piece]


def one(writer: sluice.Writer, step: int, pieces: Pieces, layout: sluice.Declaration) -> None:
    writer.put(step, pieces, layout)


def started(writer: sluice.Writer, step: int, pieces: Pieces, layout: sluice.Declaration) -> None:
    last = pieces[-1]
    for put in [writer.start_put(step, [piece], layout, seal=piece is last) for piece in pieces]:
        put.wait()


def added(writer: sluice.Writer, step: int, pieces: Pieces, layout: sluice.Declaration) -> None:
    draft = writer.begin(step, layout)
    for piece in pieces:
        draft.add([piece])
    draft.seal()


def blocking(writer: sluice.Writer, step: int, pieces: Pieces, layout: sluice.Declaration) -> None:
    for piece in pieces:
        writer.put(step, [piece], layout, seal=piece is pieces[-1])


WAYS = {way.__name__: way for way in (one, started, added, blocking)}


def cpu_seconds(processes: list[int]) -> float:
    """From the scheduler's own count, since a step takes less than a tick."""
    tasks = (task for pid in processes for task in Path(f"/proc/{pid}/task").iterdir())
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9


def values(options: argparse.Namespace, step: int, variable: int) -> NDArray[np.float32]:
    return np.arange(options.ranks * options.cells, dtype="f4") + np.float32(7 * variable + step)


def produce(options: argparse.Namespace, rank: int, barrier: Any, costs: Any) -> None:
    names = [f"v{variable}" for variable in range(options.variables)]
    arrays = [sluice.Array(name, "f4", options.ranks * options.cells) for name in names]
    layout = sluice.Declaration(
        arrays, participants=options.ranks, consumers={"c": 1}, fill_timeout=300
    )
    own: Any = slice(rank * options.cells, (rank + 1) * options.cells)
    start: Any = (own.start,)
    if options.listed:
        own = np.random.default_rng(0).permutation(options.ranks * options.cells)[own]
        start = sluice.IndexList(own)
    client = sluice.connect()
    writers = {way: client.writer(way, rank, run="model") for way in options.ways}
    for step in range(options.steps):
        pieces = [
            sluice.Piece(name, values(options, step, variable)[own].copy(), start)
            for variable, name in enumerate(names)
        ]
        for way, writer in writers.items():
            barrier.wait()
            barrier.wait()
            began, worked = time.monotonic(), time.process_time()
            WAYS[way](writer, step, pieces, layout)
            costs[2 * rank : 2 * rank + 2] = time.monotonic() - began, time.process_time() - worked
            barrier.wait()
    for writer in writers.values():
        writer.close()


def read(options: argparse.Namespace, reader: sluice.Reader, number: int) -> float:
    began = time.monotonic()
    step = reader.open(number)
    arrays = step.read({f"v{variable}": np.s_[:] for variable in range(options.variables)})
    took = time.monotonic() - began
    for variable in range(options.variables):
        if not np.array_equal(arrays[f"v{variable}"], values(options, number, variable)):
            raise SystemExit(f"v{variable} of step {number} is wrong")
    step.release()
    return took


def median_ms(seconds: Sequence[float]) -> float:
    return round(1e3 * statistics.median(seconds), 2)


def measure(options: argparse.Namespace) -> dict[str, dict[str, float]]:
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(options.ranks + 1, timeout=300)
    costs = context.Array("d", 2 * options.ranks, lock=False)
    ranks = [
        context.Process(target=produce, args=(options, rank, barrier, costs), daemon=True)
        for rank in range(options.ranks)
    ]
    for rank in ranks:
        rank.start()
    client = sluice.connect()
    nodes = [node["pid"] for node in json.loads(run("status", "--json"))["nodes"]]
    readers = {way: client.reader(way, "c") for way in options.ways}
    rows: dict[str, list[tuple[float, ...]]] = {way: [] for way in options.ways}
    for step in range(options.steps):
        for way, reader in readers.items():
            barrier.wait()
            before = cpu_seconds(nodes)
            barrier.wait()
            barrier.wait()
            time.sleep(0.02)  # The nodes that no rank waits for apply the ledger's last entries.
            worked = cpu_seconds(nodes) - before
            row = max(costs[::2]), worked, statistics.mean(costs[1::2]), read(options, reader, step)
            rows[way].append(row)
    for rank in ranks:
        rank.join()
    columns = "stall_ms", "nodes_cpu_ms", "rank_cpu_ms", "read_ms"
    return {
        way: dict(zip(columns, map(median_ms, zip(*steps[1:], strict=True)), strict=True))
        for way, steps in rows.items()
    }


def run(*arguments: str) -> str:
    return subprocess.check_output(["sluice", *arguments], text=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    sizes = {"nodes": 16, "ranks": 32, "variables": 300, "cells": 40, "steps": 8}
    for name, default in sizes.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=list(WAYS))
    parser.add_argument("--listed", action="store_true", help="scatter the cells, as a mesh does")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        os.environ["SLUICE_CLUSTER"] = folder
        try:
            run("up", "--dir", folder, f"--nodes={options.nodes}", "--memory=512MiB", "--flash=0")
            print(json.dumps(measure(options)))
        finally:
            run("down", "--dir", folder, "--discard")


if __name__ == "__main__":
    main()
