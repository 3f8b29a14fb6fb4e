"""Leaves a stopped cluster of release 0.1.0 in store-1.tar.xz. Run it only with that release:

PYTHONPATH=RELEASE/build/python python3 record_store.py RELEASE/build/bin/sluice store-1.tar.xz
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import numpy.typing as npt

import sluice

FOLDER = Path("/var/tmp/store-1")
STEP_BYTES = 8 << 20


def values(step: int) -> npt.NDArray[np.uint8]:
    return ((np.arange(STEP_BYTES) // 4096 * 7 + step) % 251).astype(np.uint8)


def put(client: sluice.Client, stream: str, step: int, ranks: tuple[int, ...] = (0, 1)) -> None:
    array = sluice.Array("field", "uint8", (STEP_BYTES,), units="K")
    declaration = sluice.Declaration([array], participants=2, consumers={"analysis": 1})
    half = STEP_BYTES // 2
    for rank in ranks:
        piece = sluice.Piece("field", values(step)[rank * half :][:half], (rank * half,))
        writer = client.writer(stream, rank)
        writer.put(step, [piece], declaration)
        writer.detach()


def outgrow_the_first_snapshot(client: sluice.Client) -> None:
    reader = client.reader("filler", "analysis")
    with client.writer("filler") as writer:
        for step in range(12):
            arrays = [sluice.Array(f"{step}-{n:0>200}", "uint8", (1,)) for n in range(500)]
            writer.put(step, {}, sluice.Declaration(arrays, consumers={"analysis": 1}))
            reader.open(step).release()


def fill(client: sluice.Client) -> None:
    for step in range(6):
        put(client, "ocean", step)
    client.reader("ocean", "analysis").open(0).release()
    outgrow_the_first_snapshot(client)
    for step in range(2):
        put(client, "rewound", step)
    client.rewind("rewound", 1)
    for step in range(6, 10):
        put(client, "ocean", step)
    put(client, "ocean", 10, ranks=(0,))


def stop(program: str) -> None:
    status = json.loads(subprocess.check_output([program, "status", "--json"]))
    print(*status["buffers"], sep="\n")
    for node in status["nodes"]:
        os.kill(node["pid"], signal.SIGTERM)
    while any(Path(f"/proc/{node['pid']}/fd/0").exists() for node in status["nodes"]):
        time.sleep(0.1)


def pack(archive: str) -> None:
    """Moves each node's memory into its folder, and leaves out what names this machine."""
    for record_file in FOLDER.glob("node-*/node.json"):
        record = json.loads(record_file.read_text())
        shutil.move(record["memory_folder"], record_file.parent)
        record_file.write_text(json.dumps(record | {"machine": "MACHINE"}))
    leave_out = ["--exclude=node.log", "--exclude=crash.log", "--exclude=*.key"]
    anonymous = ["--owner=0", "--group=0", "--numeric-owner"]
    subprocess.run(["tar", "-cJf", archive, *leave_out, *anonymous, "-C", FOLDER, "."], check=True)


def main(program: str, archive: str) -> None:
    sizes = ["--nodes=4", "--hosts=a,b,c,d", "--memory=64MiB", "--flash=256MiB"]
    subprocess.run([program, "up", f"--dir={FOLDER}", *sizes], check=True)
    os.environ["SLUICE_CLUSTER"] = str(FOLDER / "cluster.json")
    try:
        fill(sluice.connect())
        stop(program)
        pack(archive)
    finally:
        subprocess.run([program, "down", f"--dir={FOLDER}"], check=True)
        shutil.rmtree(FOLDER, ignore_errors=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
