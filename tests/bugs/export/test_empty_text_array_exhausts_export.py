"""`sluice export` takes all of its host's memory at an array of text with an axis of length 0.

A step lists the names of its events, as text of the shape (events, 16), and one step has none. It
is put, read and archived like any other, and an empty array of numbers exports well.

Right: the export exits with 0, and has all three steps. Got: it allocates without end. With no
limit it reached 106 GB, and the kernel killed it. Under this test's limit of 1 GB it exits with 1,
"std::bad_alloc". Neither that step nor any later step or stream is saved, and a repeat does the
same. The time-limit script of docs/slurm.md runs the export beside the nodes, and deletes the
unread steps afterwards.

Cause: EmptyChunksOf in src/archive/chunks.cpp, which WriteArray calls for every array of text,
gives dataset::ForEachPoint (src/dataset/points.h) an empty grid. That is only for a box "that is
not empty", and otherwise never ends, while the caller collects a key for each point.

Rule: ForEachPoint visits nothing for an empty box, so that no caller has to know.
"""

import numpy as np

import sluice
from lab import SLUICE, Lab, expect, open_bug, run

MOST_MEMORY = 1_000_000_000  # Never run this export without a limit.


@open_bug("empty_text_array_exhausts_export")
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
