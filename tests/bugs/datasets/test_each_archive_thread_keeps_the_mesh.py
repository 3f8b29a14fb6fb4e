"""Archiving a large step that was put with index lists."""

import numpy as np

import sluice
from lab import MIB, SLUICE, Lab, expect, open_bug, run

CELLS = 1 << 25
RANKS = 16
THREADS = 8


@open_bug("each_archive_thread_keeps_the_mesh", by_chance=True)
def test_each_archive_thread_keeps_the_mesh(lab: Lab, trigger: bool) -> None:
    """Each of an archive's threads takes 30 MiB, however large the step is.

    Sixteen ranks put two steps of a mesh of 2^25 cells, 128 MiB each, and own runs of 256 cells.
    Eight threads should take 240 MiB, and take 133 if the same values are put as boxes. With index
    lists they take about 500 MiB, and one thread alone takes 380.

    Cause: the threads share one copy of the step's lists, but that copy and the plans for its tiles
    (src/client/lists/known_cuts.cpp, src/client/states/past_plans.cpp) have budgets of their own.
    """
    cluster = lab.up("--memory", "512MiB")
    field = sluice.Array("u", "float32", (CELLS,), dims=("cell",), fill=-1.0)
    declared = sluice.Declaration([field], participants=RANKS, consumers={"archive": 1})
    runs = np.random.default_rng(0).permutation(CELLS // 256).reshape(RANKS, -1)
    with cluster.connect() as client:
        for rank in range(RANKS):
            cells = (np.sort(runs[rank])[:, None] * 256 + np.arange(256)).ravel()
            start = sluice.IndexList(cells) if trigger else rank * len(cells)
            with client.writer("s", rank) as writer:
                for step in range(2):
                    values = {"u": (cells % 1000 + step).astype("float32")}
                    writer.put(step, values, declared, start=(start,))  # type: ignore[arg-type]

    # A child of this process would count its parent's memory too.
    measure = (
        "import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True);"
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
    )
    archive = [SLUICE, "archive", "--to", "out", "--threads", THREADS, "s"]
    peak = 1024 * int(run("python3", "-c", measure, *archive).must().text.split()[-1])
    expect(peak < 2 * THREADS * 30 * MIB, f"{THREADS} threads took {peak // MIB} MiB")
