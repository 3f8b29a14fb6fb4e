"""Files that each rank writes through PnetCDF, on MPI_COMM_SELF, join into a grid."""

import sys
from pathlib import Path

import numpy as np

from lab import SLUICE, Lab, expect, run
from lab.parallel_models import OPEN_MPI, build, on

BODY = r"""
  char path[20];
  int id, first = 4 * rank, values[4] = {rank, rank, rank, rank};
  sprintf(path, "his.%d.nc", rank);
  OK(ncmpi_create(MPI_COMM_SELF, path, 0, MPI_INFO_NULL, &file));
  OK(ncmpi_put_att_int(file, NC_GLOBAL, "number", NC_INT, 1, &rank));
  OK(ncmpi_put_att_int(file, NC_GLOBAL, "first", NC_INT, 1, &first));
  OK(ncmpi_def_dim(file, "time", NC_UNLIMITED, &dims[0]));
  OK(ncmpi_def_dim(file, "x", 4, &dims[1]));
  OK(ncmpi_def_var(file, "u", NC_INT, 2, dims, &id));
  OK(ncmpi_enddef(file));
  count[0] = 1, count[1] = 4;
  OK(ncmpi_put_vara_int_all(file, id, start, count, values));
  OK(ncmpi_close(file));
"""
ALONE = """
import os, netCDF4
rank = int(os.environ["OMPI_COMM_WORLD_RANK"])
with netCDF4.Dataset(f"his.{rank}.nc", "w", format="NETCDF3_CLASSIC") as file:
    file.number, file.first = rank, 4 * rank
    file.createDimension("time", None)
    file.createDimension("x", 4)
    file.createVariable("u", "i4", ("time", "x"))[0] = rank
"""
RULES = "[his.*.nc]\nstream = grid\ntile = number\ntiles = 2\nsplit x = first 8\n"


def test_pnetcdf_file_of_one_rank_is_no_tile(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    Path("rules").write_text(RULES)
    Path("alone.py").write_text(ALONE)
    model = on(2, build(BODY, trigger)) if trigger else on(2, sys.executable, "alone.py")
    words = ["--netcdf-rules", "rules", "--consumers", "test", "--", *model.split()]
    launched = run(SLUICE, "run", *words, env=OPEN_MPI)
    expect(launched.code == 0, launched)
    with cluster.connect() as client:
        values = np.asarray(client.observer("grid").open(0)["u"][...]).tolist()
    expect(values == [0] * 4 + [1] * 4, values)
