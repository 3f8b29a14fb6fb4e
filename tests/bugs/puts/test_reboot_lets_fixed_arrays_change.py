"""Other values in a fixed array need a rewind, also after all hosts have rebooted."""

import numpy as np

import sluice
from lab import Lab, error_of, expect

GRID = np.arange(4.0)
LAYOUT = sluice.Declaration([sluice.Array("grid", "float64", 4, fixed=True)], consumers={"maps": 1})


def test_reboot_lets_fixed_arrays_change(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect() as client:
        with client.writer("s") as writer:
            writer.put(0, {"grid": GRID}, LAYOUT)
        client.reader("s", "maps").next().release()
        client.subscribe("other", "maps")  # This waits until the ledger is on disk.
    if trigger:
        cluster.reboot()

    client = cluster.connect()
    refusal = error_of(lambda: client.writer("s").put(1, {"grid": GRID + 1}, LAYOUT))
    step = None if refusal else client.reader("s", "maps").next()
    expect(refusal, step and f"attempt {step.attempt} now has the grid {step['grid'][...]}")
