"""`sluice archive` takes memory and time by an array's declared shape, and not by what was put. For
a step of 8 bytes in a vast sparse array, it grows until the system kills it.

Trigger: an array that is nearly all holes, such as one indexed by a particle's or a cell's key,
within the limit of 2^62 bytes. Gets, statistics, `export` and `import` handle it in 0.1 s. With 64
GiB of holes the archive takes 9 s for two steps, and `--mean` fills a disk of 300 MiB with sums of
nothing.
Cause: `BundlesOf` in src/archive/series/tiles.cpp lists every tile of the shape, whatever the step
covers.
"""

import numpy as np

import sluice
from lab import SLUICE, Lab, expect, open_bug, run


@open_bug("sparse_array_exhausts_the_archive")
def test_sparse_array_exhausts_the_archive(lab: Lab, trigger: bool) -> None:
    array = sluice.Array("a", "float32", (2**56 if trigger else 2**16,), fill=1e20)
    layout = sluice.Declaration([array], consumers={"archive": 1}, expected_bytes=8)
    with lab.up().connect().writer("s") as writer:
        writer.put(0, {"a": np.ones(2, "float32")}, layout, start=(0,))
    capped = ["prlimit", f"--as={2 << 30}", "timeout", "-s", "KILL", 60]
    ended = run(*capped, SLUICE, "archive", "s", "--to", "store", "--threads", 2)
    is_refused = ended.code == 1 and "'a'" in ended.err
    expect(ended.code == 0 or is_refused, f"with 2 GiB and a minute: {ended}")
