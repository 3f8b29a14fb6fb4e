"""Filling the nodes' memory, and measuring it."""

import os
from functools import partial
from pathlib import Path

import numpy as np

from lab.nodes import Nodes
from lab.steps import MIB, declaration, error_of, filled, noise
from sluice import Client


def memory_of(cluster: Nodes, node: int) -> int:
    """Its own pages, and its files in memory apart from the ledger's log. Its code is left out."""
    status = Path(f"/proc/{cluster.processes[node].pid}/status").read_text()
    files = [
        file
        for file in cluster.memory_folder(node).rglob("*")
        if file.name.startswith(("arena", "catalog"))
    ]
    return int(status.split("RssAnon:")[1].split()[0]) * 1024 + sum(
        file.stat().st_blocks * 512 for file in files
    )


def peak_of(cluster: Nodes, node: int) -> int:
    """The largest resident size that its process has had."""
    status = Path(f"/proc/{cluster.processes[node].pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) * 1024


def fill_with_catalogs(client: Client, stream: str) -> int:
    """Puts steps whose records are large, until one is held back. Returns how many there are."""
    writer, notes, step = client.writer(stream), os.urandom(100_000).hex(), 0
    while step < 2000:
        declared = declaration(8, attrs={"notes": notes, "hour": step})
        if error_of(partial(writer.put, step, filled(8), declared, timeout=8)):
            break
        step += 1
    return step


def fill_with_data(client: Client) -> list[str]:
    """Puts one step to each of many streams, until none fits. Returns their names."""
    streams: list[str] = []
    data = {"a": np.frombuffer(noise(4 * MIB), np.uint8)}
    while True:
        with client.writer(name := f"member-{len(streams)}") as writer:
            if error_of(lambda: writer.put(0, data, declaration(4 * MIB), timeout=4)):
                error_of(lambda: client.abort(name, 0))
                return streams
        streams.append(name)
