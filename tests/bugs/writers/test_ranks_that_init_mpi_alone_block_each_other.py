"""Ranks that initialize MPI with no launcher are not taken for copies of the model."""

import ctypes.util

from lab import Lab, error_of, expect

RANK = """
    import ctypes
    if {with_mpi}:
        assert ctypes.CDLL("{library}", ctypes.RTLD_GLOBAL).MPI_Init(None, None) == 0
    writer = client.writer("s", {rank})
    layout = declaration(2, participants=2)
    print(error_of(lambda: writer.put(0, filled(1), layout, start=({rank},), timeout=5)))
    sys.stdin.read()
"""


def test_ranks_that_init_mpi_alone_block_each_other(lab: Lab, trigger: bool) -> None:
    library = ctypes.util.find_library("mpi")
    assert library, "it needs Open MPI"
    cluster = lab.up("--nodes", 3)
    as_root = ["env", "OMPI_ALLOW_RUN_AS_ROOT=1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1"]
    ranks = [
        lab.rank(RANK.format(with_mpi=trigger, library=library, rank=n), *as_root) for n in (0, 1)
    ]
    assert all(rank.poll() is None for rank in ranks)

    error = error_of(lambda: cluster.connect().reader("s", "g", timeout=2).open(0))
    expect(error is None, f"both ranks have tried to put, and the reader gets {error!r}")
