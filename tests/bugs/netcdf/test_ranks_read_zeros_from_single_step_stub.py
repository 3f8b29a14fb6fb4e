"""Ranks that open the stub of a file that is one step, and that one process made, get its values
or its fill value.
"""

import sys
from pathlib import Path

from lab import Lab, expect
from lab.parallel_models import build, launch, on, plainly, steps

ALONE = """
import sys, netCDF4
with netCDF4.Dataset("his.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
    file.createDimension("x", 1200)
    file.createVariable("depth", "f4", "x")
    if "values" in sys.argv:
        file["depth"][:] = 7
    if "records" in sys.argv:
        file.createDimension("time", None)
        file.createVariable("time", "f8", "time")[0] = 0
"""
READ = r"""
  OK(ncmpi_open(comm, "his.nc", NC_NOWRITE, MPI_INFO_NULL, &file));
  OK(ncmpi_get_vara_float_all(file, 0, &x0, &nx, u));
  printf("%g\n", u[0]);
  OK(ncmpi_close(file));
"""
WRITE_PART = r"""
  int id;
  if (TRIGGER) {
    reopen();
  } else {
    OK(ncmpi_create(comm, "his.nc", NC_64BIT_OFFSET, MPI_INFO_NULL, &file));
    OK(ncmpi_set_fill(file, NC_FILL, NULL));
    OK(ncmpi_def_dim(file, "x", N, dims));
    OK(ncmpi_def_var(file, "depth", NC_FLOAT, 1, dims, &id));
    OK(ncmpi_enddef(file));
  }
  compute(0);
  nx /= 2;
  OK(ncmpi_put_vara_float_all(file, 0, &x0, &nx, u));
  OK(ncmpi_close(file));
"""


def alone(*words: str) -> str:
    Path("alone.py").write_text(ALONE)
    return " ".join([sys.executable, str(Path("alone.py").resolve()), *words])


def test_ranks_read_zeros_from_single_step_stub(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    script = f"{alone('values', '' if trigger else 'records')}; {on(2, build(READ, trigger))}"
    assert plainly(script).must().text.split() == ["7", "7"]
    launched = launch(script)
    expect(launched.code == 0 and launched.text.split() == ["7", "7"], launched)


def test_holes_in_a_file_that_one_process_defined(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    script = f"{alone()}; {on(2, build(WRITE_PART, trigger))}"
    assert "_, _" in plainly(script + "; ncdump his.nc").must().text
    launch(script).must()
    expect(steps(cluster) == [{"depth": [10, 9.969209968386869e36]}], steps(cluster))
