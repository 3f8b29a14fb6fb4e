"""Running nodes keep spill files that are being copied back, even if they had not missed them.

Each file is replaced by a copy that has its length and a third of its bytes, as `mv` from another
file system or a restore gives. A reader comes by. Then the copy ends.
"""

import os

from lab import KIB, Lab, Status, declaration, error_of, eventually, expect, filled
from lab.flash import await_spills, spill_files, start_with_devices

NODES, STEPS, STEP_BYTES = 3, 260, 512 * KIB


def lost(status: Status) -> int:
    return sum(step["state"] == "lost" for step in status["buffers"])


def test_running_node_deletes_half_copied_file(lab: Lab, trigger: bool) -> None:
    cluster = start_with_devices(lab, NODES)
    client = cluster.connect()
    writer = client.writer("s")
    for step in range(STEPS):
        writer.put(step, filled(STEP_BYTES, step), declaration(STEP_BYTES))
    await_spills(cluster)

    def unreadable() -> list[int]:
        observer = client.observer("s", timeout=10)
        return [n for n in range(STEPS) if error_of(lambda: observer.open(n)["a"][:])]  # noqa: B023

    saved = {file: file.read_bytes() for node in range(NODES) for file in spill_files(lab, node)}
    copies = {}
    for file, contents in saved.items():
        copies[file] = os.open(f"{file}.copy", os.O_WRONLY | os.O_CREAT, 0o600)
        os.write(copies[file], contents[: len(contents) // 3] if trigger else contents)
        os.truncate(copies[file], len(contents))
        file.with_name(f"{file.name}.copy").rename(file)
    unreadable()
    eventually(lambda: sum(file.exists() for file in saved) < len(saved) / 2, 10)
    for file, copy in copies.items():
        os.pwrite(copy, saved[file], 0)
        os.close(copy)
    deleted = sum(not file.exists() for file in saved)

    cluster.stop()
    for node in range(NODES):
        cluster.start(node)
    cluster.reaches(lambda now: now["protected"] and not lost(now))
    gone = unreadable()
    expect(
        not gone, f"{deleted} of {len(saved)} files were deleted, and {len(gone)} steps are lost"
    )
