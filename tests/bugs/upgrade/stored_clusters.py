"""Clusters that earlier releases left, packed with their memory. record_stores.py made them.

Each was in /mnt/cluster on the host "recorded", and is unpacked there in the test's namespaces.
"""

import json
import secrets
import shutil
import socket
import uuid
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import sluice
from lab import MIB, Lab, LocalCluster, Nodes, run

STORES = Path(__file__).with_name("stores")
HOME = Path("/mnt")
STEP_BYTES = 8 * MIB
HALF = STEP_BYTES // 2
CELLS = [[3, 10, 8, 0, 5, 6], [1, 2, 11, 4, 9, 7]]  # Each rank's, in the stream "mesh".
SHORT_STREAMS = [f"short-{number}" for number in range(1200)]
ON_FLASH = range(4, 7)  # Of "ocean", in the stores of record_salvages.py.


def values(step: int) -> NDArray[np.uint8]:
    return ((np.arange(STEP_BYTES) // 4096 * 7 + step) % 251).astype(np.uint8)


def put(
    client: sluice.Client, stream: str, step: int, ranks: tuple[int, ...] = (0, 1), **options: Any
) -> None:
    array = sluice.Array("field", "uint8", (STEP_BYTES,), units="K")
    timeout = 1 if stream == "stalled" else 3600
    declared = sluice.Declaration([array], participants=2, consumers={"g": 1}, fill_timeout=timeout)
    for rank in ranks:
        piece = sluice.Piece("field", values(step)[rank * HALF :][:HALF], (rank * HALF,))
        writer = client.writer(stream, rank, **options)
        writer.put(step, [piece], declared)
        writer.detach()


def put_wide(writer: sluice.Writer, step: int, timeout: float = 60) -> None:
    """A step whose declaration takes much of the ledger."""
    arrays = [sluice.Array(f"{step}-{n:0>200}", "uint8", (1,)) for n in range(300)]
    declared = sluice.Declaration(arrays, consumers={"g": 1})
    writer.put(step, {arrays[0].name: values(step)[:1]}, declared, timeout=timeout)


def move_in(lab: Lab) -> LocalCluster:
    socket.sethostname("recorded")
    run("mount", "--bind", lab.folder, HOME).must()
    return lab.use(LocalCluster(HOME / "cluster"))


def move_in_nodes(lab: Lab, founders: int) -> Nodes:
    """Each node has its flash in its own folder, so a wrong folder hides both."""
    move_in(lab)
    return Lab(HOME).nodes(founders, "--flash", "256MiB")


def start_with_folders(cluster: Nodes, true: Iterable[int], wrong: Iterable[int] = ()) -> None:
    for node in true:
        cluster.start(node, "--state-dir", cluster.state_folder(node))
    for node in wrong:
        cluster.start(node, "--state-dir", HOME / f"cluster-typo-{node}")


def pack(name: str) -> None:
    left_out = [f"--exclude={name}" for name in ("node.log", "crash.log", "*.key")]
    folders = [path.relative_to("/") for path in HOME.glob("cluster*") if path.is_dir()]
    memory = [folder.relative_to("/") for folder in Path("/dev/shm").iterdir() if folder.is_dir()]
    anonymous = ["--owner=0", "--group=0", "--numeric-owner"]
    archive = STORES / f"{name}.tar.xz"
    run("tar", "-cJf", archive, *left_out, *anonymous, "-C", "/", *folders, *memory).must()


def unpack(lab: Lab, name: str) -> LocalCluster:
    cluster = move_in(lab)
    extract(name)
    return cluster


def unpack_nodes(lab: Lab, name: str, founders: int) -> Nodes:
    """Starts no node."""
    cluster = move_in_nodes(lab, founders)
    shutil.rmtree(cluster.folder)
    extract(name)
    return cluster


def extract(name: str) -> None:
    run("tar", "-xf", STORES / f"{name}.tar.xz", "-C", "/").must()
    # The archive has no key, and its hosts are not meant to have rebooted.
    key = HOME / "cluster/cluster.key"
    key.touch(mode=0o600)
    named = json.loads(key.with_suffix(".json").read_text())["cluster_id"]
    key.write_text(json.dumps({"cluster_id": named, "key": secrets.token_hex(32)}))
    # The machine that recorded it would otherwise see a removed memory as only out of sight.
    boot_id = HOME / "boot-id"
    boot_id.write_text(f"{uuid.uuid4()}\n")
    run("mount", "--bind", boot_id, "/proc/sys/kernel/random/boot_id").must()
    for note in Path("/dev/shm").glob("*/log/boot"):
        note.write_text(boot_id.read_text())
