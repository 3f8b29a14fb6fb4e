"""A file with no unlimited dimension is one step, which is complete once all its variables are
written whole, and is saved when the sync returns.

Two ranks write the only variable whole, ncmpi_sync gives NC_NOERR on both, and the model then
aborts. The real file has the values. The stream has no step, though the launch says that only "what
came after its last sync may be missing". `ncdump` of the stub gives fill values, with exit code 0.
A file of one process is saved at that sync.

Cause: File::Save (layer/file.cpp) sends a shared file that is one step only at the close, since
nothing counts what the ranks write to variables without records, and File::Sync then succeeds.

Rule: a sync either saves all that is complete, or fails. Count those writes as for records.
"""

from lab import Lab, expect, open_bug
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


@open_bug("sync_does_not_save_shared_single_step")
def test_sync_does_not_save_shared_single_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    assert launch(on(2, build(BODY, trigger))).code == 5
    expect(steps(cluster) == [{"u": [10]}], steps(cluster))
