"""Running nodes delete spill files that are being copied back, if they had not missed them.

Each file is replaced by a copy that has its length and a third of its bytes, as `mv` from another
file system or a restore gives. A reader comes by. Then the copy ends.

Cause: only a file that a node has seen vanish is in `AbsentFiles` (src/store/flash). A replaced one
counts as damaged, so its records are discarded and the file is then removed by its name.

Rule: a node deletes a file for damage only once the ledger has freed or rebuilt all that it held.
"""

import os

from lab import KIB, Lab, Status, declaration, error_of, eventually, expect, filled, open_bug
from lab.flash import await_spills, spill_files, start_with_devices

NODES, STEPS, STEP_BYTES = 3, 260, 512 * KIB


def lost(status: Status) -> int:
    return sum(step["state"] == "lost" for step in status["buffers"])


@open_bug("running_node_deletes_half_copied_file")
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
    cluster.await_status(lambda now: now["quorum"] and (now["protected"] or lost(now)))
    gone = unreadable()
    expect(
        not gone, f"{deleted} of {len(saved)} files were deleted, and {len(gone)} steps are lost"
    )
