"""An MPI model that closes its file in mid-record, and then aborts, delivers no half record."""

import pytest

from lab import Lab, expect
from lab.parallel_models import build, launch, on, steps

MODEL = r"""
#include <mpi.h>
#include <netcdf.h>

int main(int argc, char** argv) {
  int rank, file, time, u, v;
  const float one = 1;
  const size_t first = 0, second = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0 &&
      (nc_create("his.nc", NC_CLOBBER, &file) || nc_def_dim(file, "time", NC_UNLIMITED, &time) ||
       nc_def_var(file, "u", NC_FLOAT, 1, &time, &u) ||
       nc_def_var(file, "v", NC_FLOAT, 1, &time, &v) || nc_enddef(file) ||
       nc_put_var1_float(file, u, &first, &one) || nc_put_var1_float(file, v, &first, &one) ||
       nc_sync(file) || nc_put_var1_float(file, u, &second, &one) || (TRIGGER && nc_close(file)))) {
    return 2;
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) MPI_Abort(MPI_COMM_WORLD, 3);
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
"""


@pytest.mark.parametrize("then", ["echo failed", "{ ncdump -h his.nc; exit 3; }"])
def test_aborted_mpi_job_delivers_half_a_record(lab: Lab, trigger: bool, then: str) -> None:
    cluster = lab.up("--nodes", 3)
    ended = launch(f"{on(2, build('', trigger, frame=MODEL))} || {then}")
    found = [step["v"] for step in steps(cluster)]
    expect(ended.code != 0 and found == [[1]], f"exit code {ended.code}, and v = {found}")
