"""`sluice archive` does not grow without bound for a vast array that is nearly all holes."""

import numpy as np

import sluice
from lab import SLUICE, Lab, expect, run


def test_sparse_array_exhausts_the_archive(lab: Lab, trigger: bool) -> None:
    array = sluice.Array("a", "float32", (2**56 if trigger else 2**16,), fill=1e20)
    layout = sluice.Declaration([array], consumers={"archive": 1}, expected_bytes=8)
    with lab.up().connect().writer("s") as writer:
        writer.put(0, {"a": np.ones(2, "float32")}, layout, start=(0,))
    capped = ["prlimit", f"--as={2 << 30}", "timeout", "-s", "KILL", 60]
    ended = run(*capped, SLUICE, "archive", "s", "--to", "store", "--threads", 2)
    is_refused = ended.code == 1 and "'a'" in ended.err
    expect(ended.code == 0 or is_refused, f"with 2 GiB and a minute: {ended}")
