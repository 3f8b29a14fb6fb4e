"""Runs levels.c on two ranks, through the netCDF layer."""

from pathlib import Path

from lab import SLUICE, run


def launch(*words: object) -> list[list[int]]:
    """Gives each rank's peak of memory, and the bytes that it has read and written."""
    run("mpicc", Path(__file__).with_name("levels.c"), "-o", "model", "-lpnetcdf").must()
    mpi = "mpiexec --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1"
    layer = [SLUICE, "run", "--netcdf", "his.nc", "--consumers", "maps", "--"]
    ranks = [*mpi.split(), "-x", "LD_PRELOAD", "-n", 2, "./model", *words]
    # In the test's session, each yield of a rank would give a whole turn to any busy program.
    report = run("setsid", "--wait", *layer, *ranks, timeout=570).must()
    return [[*map(int, line.split())] for line in report.text.splitlines()]
