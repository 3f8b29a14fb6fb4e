"""Ranks of an MPI with MPICH's interface can share a file.

Debian has no PnetCDF for its MPICH, so a stub library stands in for it, and is refused as it should
be once the ranks have agreed. scripts/set-up.sh installs a real one, with a later MPICH 4.
"""

from pathlib import Path

import pytest

from lab import BUILD, Lab, expect, run
from lab.parallel_models import PNETCDF, launch, on, plainly, real_records, steps

MPICH = BUILD / "deps/mpich"
STAND_IN = """
#include <mpi.h>
int ncmpi_create(MPI_Comm ranks, const char* path, int mode, MPI_Info hints, int* id) {
  return MPI_Barrier(ranks);
}
"""
CALLER = """
#include <mpi.h>
#include <stdio.h>
int ncmpi_create(MPI_Comm, const char*, int, MPI_Info, int*);
int main(int argc, char** argv) {
  int id;
  MPI_Init(&argc, &argv);
  ncmpi_create(MPI_COMM_WORLD, "his.nc", 0, MPI_INFO_NULL, &id);
  puts("it returned");
  return MPI_Finalize();
}
"""
MODEL = "create(); put_record(0); put_record(1); OK(ncmpi_close(file));"


@pytest.mark.skipif(not MPICH.exists(), reason="needs PnetCDF for MPICH")
def test_mpich_4_writes_a_shared_file(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    Path("model.c").write_text(PNETCDF.replace("BODY", MODEL))
    paths = [f"-I{MPICH}/include", f"-L{MPICH}/lib", f"-Wl,-rpath,{MPICH}/lib"]
    run("cc", "model.c", "-o", "model", *paths, "-lpnetcdf", "-lmpi").must()
    script = f"{MPICH}/bin/mpiexec -n 2 {lab.folder}/model"
    plainly(script).must()
    launched = launch(script)
    expect(launched.code == 0 and steps(cluster) == real_records(), launched)


def test_mpich_before_5_aborts_at_create(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    here = lab.folder
    compiler = "mpicc.mpich" if trigger else "mpicc.openmpi"
    Path("stand_in.c").write_text(STAND_IN)
    Path("model.c").write_text(CALLER)
    run(compiler, "-shared", "-fPIC", "stand_in.c", "-o", "libstand_in.so").must()
    run(compiler, "model.c", "-o", "model", f"{here}/libstand_in.so").must()
    script = f"mpiexec.mpich -n 2 {here}/model" if trigger else on(2, here / "model")
    assert plainly(script).must().text.count("it returned") == 2
    launched = launch(script)
    expect(launched.text.count("it returned") == 2, launched)
