"""The file of `sluice get -o` is on the disk when the command ends."""

import os
from pathlib import Path

from lab import MIB, Lab, expect, noise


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
