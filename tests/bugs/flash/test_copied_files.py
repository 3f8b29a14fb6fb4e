"""Spill files that were taken away, and are copied back."""

import os

from lab import KIB, Lab, Status, declaration, eventually, expect, filled
from lab.flash import await_spills, spill_files, start_with_devices

NODES, STEPS, STEP_BYTES = 3, 260, 512 * KIB


def lost(status: Status) -> int:
    return sum(step["state"] == "lost" for step in status["buffers"])


def test_starting_node_deletes_half_copied_file(lab: Lab, trigger: bool) -> None:
    cluster = start_with_devices(lab, NODES)
    with cluster.connect() as client:
        writer = client.writer("s")
        for step in range(STEPS):
            writer.put(step, filled(STEP_BYTES, step), declaration(STEP_BYTES))
    await_spills(cluster)
    cluster.stop()

    saved = {file: file.read_bytes() for node in range(NODES) for file in spill_files(lab, node)}
    assert saved
    if trigger:
        for file, contents in saved.items():
            os.truncate(file, len(contents) // 3)
            os.truncate(file, len(contents))
    copies = {file: os.open(file, os.O_WRONLY) for file in saved}
    for node in range(NODES):
        cluster.start(node)
    cluster.await_status(lambda now: now["quorum"])
    eventually(lambda: sum(file.exists() for file in saved) < len(saved) / 2, 10)
    for file, copy in copies.items():
        os.pwrite(copy, saved[file], 0)
        os.close(copy)

    cluster.stop()
    for node in range(NODES):
        cluster.start(node)
    is_whole = cluster.reaches(lambda now: now["protected"] and not lost(now))
    expect(is_whole, "steps are lost, though their files are back")
    observer = cluster.connect().observer("s")
    for step in range(STEPS):
        assert (observer.open(step)["a"][:] == filled(STEP_BYTES, step)["a"]).all()
