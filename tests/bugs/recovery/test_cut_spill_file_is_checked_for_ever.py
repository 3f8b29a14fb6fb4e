"""A cluster becomes protected again after a spill file was cut short."""

import os

from lab import MIB, Lab, expect
from lab.flash import pile_up, settles, spill_files, start_with_devices


def test_cut_spill_file_is_checked_for_ever(lab: Lab, trigger: bool) -> None:
    cluster = start_with_devices(lab, 4, "--flash-rate", "20MiB/s")
    evicted = pile_up(cluster, 16, 12 * MIB)
    file = max(spill_files(lab, 3), key=lambda one: one.stat().st_size)
    os.truncate(file, file.stat().st_size // 4 if trigger else 0)
    observer = cluster.connect().observer("s")
    for step in evicted:
        observer.open(step)["a"][:]
    cluster.await_status(lambda now: now["nodes"][3]["repaired_bytes"] > 0)
    expect(settles(cluster, 40), cluster.sluice("status").text)
