"""A sync saves a shared file with no unlimited dimension, once its variables are whole."""

from lab import Lab, expect
from lab.parallel_models import build, launch, on, steps

BODY = r"""
  int id;
  OK(ncmpi_create(comm, "his.nc", NC_64BIT_DATA, MPI_INFO_NULL, &file));
  OK(ncmpi_def_dim(file, "time", TRIGGER ? 1 : NC_UNLIMITED, &dims[0]));
  OK(ncmpi_def_dim(file, "x", N, &dims[1]));
  OK(ncmpi_def_var(file, "u", NC_FLOAT, 2, dims, &id));
  OK(ncmpi_enddef(file));
  compute(0);
  OK(ncmpi_put_vara_float_all(file, id, start, count, u));
  OK(ncmpi_sync(file));
  MPI_Barrier(comm);
  MPI_Abort(comm, 5);
"""


def test_sync_does_not_save_shared_single_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    assert launch(on(2, build(BODY, trigger))).code == 5
    expect(steps(cluster) == [{"u": [10]}], steps(cluster))
