"""Ranks that are started with no launcher, and that initialize Open MPI 4, are taken for copies of
the model, and no step completes.

Trigger: one process for each rank, from a shell, a pool or pods, outside Slurm. Each calls
MPI_Init, as `from mpi4py import MPI` does, also within another library. The second rank's put then
waits, and fails with `not_yet`, for as long as the first is running. The user made no launch, so
nothing in docs/runs.md seems to apply. The message does advise $SLUICE_RUN.
Cause: MPI_Init with no launcher puts a PMIX_NAMESPACE of its own into the process's environment,
and no size. `InnermostLaunch` in src/client/run_names.cpp takes that for a launch of unknown size,
which counts for every step, although it is of one process. Elsewhere, by reading: a rank that is
restarted alone in this way beside the ranks of an mpiexec.
"""

import ctypes.util

from lab import Lab, error_of, expect, open_bug

RANK = """
    import ctypes
    if {with_mpi}:
        assert ctypes.CDLL("{library}", ctypes.RTLD_GLOBAL).MPI_Init(None, None) == 0
    writer = client.writer("s", {rank})
    layout = declaration(2, participants=2)
    print(error_of(lambda: writer.put(0, filled(1), layout, start=({rank},), timeout=5)))
    sys.stdin.read()
"""


@open_bug("ranks_that_init_mpi_alone_block_each_other")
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
