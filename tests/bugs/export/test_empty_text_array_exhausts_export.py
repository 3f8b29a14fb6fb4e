"""An export saves an array of text that has an axis of length 0, within its memory."""

import numpy as np

import sluice
from lab import SLUICE, Lab, expect, run

MOST_MEMORY = 1_000_000_000  # Never run this export without a limit.


def test_empty_text_array_exhausts_export(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect().writer("s") as writer:
        for step, events in enumerate([2, 0 if trigger else 1, 3]):
            arrays = [
                sluice.Array("sst", "float32", 4),
                sluice.Array("names", "text", (events, 16)),
            ]
            values = {"sst": np.ones(4, "float32"), "names": np.full((events, 16), b"a", "S1")}
            writer.put(step, values, sluice.Declaration(arrays, consumers={"g": 1}))
    assert cluster.connect().observer("s").open(1)["sst"][:].sum() == 4

    limited = ["prlimit", f"--data={MOST_MEMORY}", SLUICE]
    export = run(*limited, "export", "--to", "saved", "--threads", 1)
    expect(export.code == 0, export)
    second = lab.up("--nodes", 3, name="second")
    second.sluice("import", "--from", "saved").must()
    assert second.steps() == [0, 1, 2]
