"""Small MPI programs in C whose ranks share a file, run with and without `sluice run --netcdf`."""

import tempfile
from pathlib import Path

import netCDF4
import numpy as np

from lab import SLUICE, Cluster, Outcome, run

OPEN_MPI = {
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    "OMPI_MCA_btl": "self,vader",
    "OMPI_MCA_hwloc_base_binding_policy": "none",
    "OMPI_MCA_mpi_yield_when_idle": "1",
    "OMPI_MCA_osc": "^ucx",
    "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_rmaps_base_oversubscribe": "1",
}

# The file has `time`, and `u` and `v` of N floats. A rank owns `nx` of them, from `x0` on.
PNETCDF = r"""
#include <mpi.h>
#include <pnetcdf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define OK(call) do { int e = (call); if (e != NC_NOERR) { \
  fprintf(stderr, "rank %d: %s: %s\n", rank, #call, ncmpi_strerror(e)); \
  MPI_Abort(MPI_COMM_WORLD, 3); } } while (0)

enum { N = 1200, TIME = 0, U = 1, V = 2, OTHER = 3 };
MPI_Comm comm;
int rank, ranks, file, dims[2];
MPI_Offset x0, nx, start[2], count[2];
float u[N], v[N], depth[N];
double now;

void use(MPI_Comm own) {
  MPI_Comm_rank(comm = own, &rank);
  MPI_Comm_size(comm, &ranks);
  x0 = N * rank / ranks, nx = N * (rank + 1) / ranks - x0;
  for (int i = 0; i < nx; ++i) depth[i] = x0 + i;
}
void define(void) {
  int id;
  OK(ncmpi_create(comm, "his.nc", NC_64BIT_DATA, MPI_INFO_NULL, &file));
  OK(ncmpi_set_fill(file, NC_FILL, NULL));
  OK(ncmpi_def_dim(file, "time", NC_UNLIMITED, &dims[0]));
  OK(ncmpi_def_dim(file, "x", N, &dims[1]));
  OK(ncmpi_def_var(file, "time", NC_DOUBLE, 1, dims, &id));
  OK(ncmpi_put_att_text(file, id, "units", 22, "hours since 2000-01-01"));
  OK(ncmpi_def_var(file, "u", NC_FLOAT, 2, dims, &id));
  OK(ncmpi_def_var(file, "v", NC_FLOAT, 2, dims, &id));
}
void create(void) { define(); OK(ncmpi_enddef(file)); }
void create_with_depth(void) {
  int id;
  define();
  OK(ncmpi_def_var(file, "depth", NC_FLOAT, 1, &dims[1], &id));
  OK(ncmpi_enddef(file));
}
void reopen(void) { OK(ncmpi_open(comm, "his.nc", NC_WRITE, MPI_INFO_NULL, &file)); }
MPI_Offset records(void) { MPI_Offset n; OK(ncmpi_inq_dimlen(file, 0, &n)); return n; }
void compute(int record) {
  now = record;
  for (int i = 0; i < N; ++i) u[i] = 10 + record, v[i] = 20 + record;
  start[0] = record, start[1] = x0, count[0] = 1, count[1] = nx;
}
void put_fields(void) {
  OK(ncmpi_put_vara_float_all(file, U, start, count, u));
  OK(ncmpi_put_vara_float_all(file, V, start, count, v));
}
void put_record(int record) {
  compute(record);
  OK(ncmpi_put_vara_double_all(file, TIME, start, count, &now));
  put_fields();
}
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  use(MPI_COMM_WORLD);
  BODY
  return MPI_Finalize();
}
"""

# The same file, with `depth`, through parallel netCDF-4. Debian has no header for its three calls.
NETCDF4 = r"""
#include <mpi.h>
#include <netcdf.h>
#include <stdio.h>

int nc_create_par(const char*, int, MPI_Comm, MPI_Info, int*);
int nc_var_par_access(int, int, int);

#define OK(call) do { int e = (call); if (e != NC_NOERR) { \
  fprintf(stderr, "rank %d: %s: %s\n", rank, #call, nc_strerror(e)); \
  MPI_Abort(MPI_COMM_WORLD, 3); } } while (0)

enum { N = 1200, TIME = 0, U = 1, V = 2, DEPTH = 3, COLLECTIVE = 1 };
int rank, ranks, file, dims[2];
size_t x0, nx, start[2], count[2];
float u[N], v[N], depth[N];
double now;

void define(void) {
  int id;
  OK(nc_create_par("his.nc", NC_NETCDF4, MPI_COMM_WORLD, MPI_INFO_NULL, &file));
  OK(nc_def_dim(file, "time", NC_UNLIMITED, &dims[0]));
  OK(nc_def_dim(file, "x", N, &dims[1]));
  OK(nc_def_var(file, "time", NC_DOUBLE, 1, dims, &id));
  OK(nc_def_var(file, "u", NC_FLOAT, 2, dims, &id));
  OK(nc_def_var(file, "v", NC_FLOAT, 2, dims, &id));
  OK(nc_def_var(file, "depth", NC_FLOAT, 1, &dims[1], &id));
}
void be_collective(void) {
  for (int id = TIME; id <= V; ++id) OK(nc_var_par_access(file, id, COLLECTIVE));
}
size_t records(void) { size_t n; OK(nc_inq_dimlen(file, 0, &n)); return n; }
void compute(int record) {
  now = record;
  for (int i = 0; i < N; ++i) u[i] = 10 + record, v[i] = 20 + record;
  start[0] = record, start[1] = x0, count[0] = 1, count[1] = nx;
}
void put_fields(void) {
  OK(nc_put_vara_float(file, U, start, count, u));
  OK(nc_put_vara_float(file, V, start, count, v));
}
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  x0 = N * rank / ranks, nx = N * (rank + 1) / ranks - x0;
  for (int i = 0; i < N; ++i) depth[i] = i;
  BODY
  return MPI_Finalize();
}
"""


def build(body: str, trigger: bool, name: str = "model", frame: str = PNETCDF) -> Path:
    """`body` is that of `main`, and may use TRIGGER."""
    source = Path(f"{name}.c").resolve()
    source.write_text(frame.replace("BODY", body))
    program = source.with_suffix("")
    library = "-lpnetcdf" if "pnetcdf.h" in frame else "-l:libnetcdf_mpi.so.19"
    run("mpicc.openmpi", f"-DTRIGGER={int(trigger)}", source, "-o", program, library).must()
    return program


def on(ranks: int, *words: object) -> str:
    return " ".join(map(str, ["mpiexec.openmpi -n", ranks, *words]))


def _environment() -> dict[str, str]:
    # An mpiexec that ends removes the folder in $TMPDIR that another may be about to use.
    return OPEN_MPI | {"TMPDIR": tempfile.mkdtemp(dir=Path.cwd())}


def plainly(script: str) -> Outcome:
    """Runs it without Sluice, in the folder `real`."""
    Path("real").mkdir(exist_ok=True)
    return run("sh", "-ec", script, cwd=Path("real"), env=_environment())


def launch(script: str, *options: object, program: Path = SLUICE) -> Outcome:
    words = ["--netcdf", "his*.nc", *(options or ["--consumers", "test"])]
    return run(program, "run", *words, "--", "sh", "-ec", script, env=_environment())


def _brief(values: object) -> list[float]:
    """The distinct values if they are few, and otherwise their sum."""
    array = np.asarray(values)
    distinct: list[float] = np.unique(array).tolist()
    return distinct if len(distinct) < 5 else [float(array.sum(dtype="f8"))]


def real_records(path: str = "real/his.nc") -> list[dict[str, list[float]]]:
    with netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        return [
            {
                name: _brief(each[record] if "time" in each.dimensions else each[...])
                for name, each in file.variables.items()
            }
            for record in range(len(file.dimensions["time"]))
        ]


def steps(cluster: Cluster, path: str = "his.nc") -> list[dict[str, list[float]]]:
    with cluster.connect() as client:
        observer = client.observer(str(Path(path).resolve()))
        opened = [observer.open(number) for number in observer.steps()]
        return [{name: _brief(step[name][...]) for name in step} for step in opened]
