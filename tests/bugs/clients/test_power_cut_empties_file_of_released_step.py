"""`sluice get -o FILE` exits with 0 before the file is on disk, so a power cut after the release
loses the step's only copy.

Trigger: the manual's `get -o FILE && release`, and a power cut or crash of the reader's host within
the kernel's write-back time (30 s). No node fails. The file is then missing, or has its name and no
bytes, and `next` goes on to the following step. The manual never says to sync, though `export` and
`archive` do so themselves.
Cause: apps/data_files.cpp (OutputFile::Close and Publish) renames the draft, and syncs neither it
nor its folder.
"""

import os
from pathlib import Path

from lab import MIB, Lab, expect, noise, open_bug


@open_bug("power_cut_empties_file_of_released_step")
def test_power_cut_empties_file_of_released_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    disk = lab.disk("disk", "64m")
    cluster.put(0, noise(MIB))

    cluster.sluice("get", "s", 0, "--consumer", 0, "-o", "disk/result").must()
    cluster.release(0).must()
    # Any program's sync commits the journal, and so the name.
    with Path("disk/other").open("w") as other:
        os.fsync(other.fileno())
    if trigger:
        disk.cut_power()
    disk.mount_again()

    result = Path("disk/result")
    found = result.read_bytes() if result.exists() else None
    expect(
        found == noise(MIB),
        "the step is freed, and its file "
        f"{'is missing' if found is None else f'has {len(found)} bytes'}",
    )
