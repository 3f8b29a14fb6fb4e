"""The MPI may be Open MPI, "or have MPICH's interface".

With MPICH 4.3.2 and PnetCDF 1.14.1, and with Debian's MPICH 4.0.2, every rank aborts in its first
ncmpi_create: "MPI_Op MPI_MAX operation not defined for this datatype", dtype=0x4c00003e. So no
shared file can be written or opened at all. Intel MPI, MVAPICH and Cray MPICH descend from those
releases and have the same handles. Only MPICH 5 passes, which looks at a handle's last byte alone.

Cause: Team::Of (layer/team.cpp) takes MPI_UINT64_T to be 0x4c00003e. In MPICH's mpi.h, of every
release, it is 0x4c00083e: the third byte is the size.

Rule: check each constant that is copied from another project against that project's header, in a
test, and run each interface that is promised.

Debian has no PnetCDF for MPICH, so a stub library stands in for it here, and is refused as it
should be once the ranks have agreed. For the real one, set MPICH_PREFIX to the folder that this
makes:

micromamba create -p FOLDER -c conda-forge 'libpnetcdf=*=mpi_mpich*' 'mpich=4.*'
"""

import os
from pathlib import Path

from lab import Lab, expect, open_bug, run
from lab.parallel_models import PNETCDF, launch, on, plainly, real_records, steps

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


@open_bug("mpich_before_5_aborts_at_create")
def test_mpich_before_5_aborts_at_create(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    here, prefix = lab.folder, os.environ.get("MPICH_PREFIX")
    if prefix and trigger:
        Path("model.c").write_text(PNETCDF.replace("BODY", MODEL))
        paths = [f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib"]
        run("cc", "model.c", "-o", "model", *paths, "-lpnetcdf", "-lmpi").must()
        script = f"{prefix}/bin/mpiexec -n 2 {here}/model"
        plainly(script).must()
        launched = launch(script)
        expect(launched.code == 0 and steps(cluster) == real_records(), launched)
        return
    compiler = "mpicc.mpich" if trigger else "mpicc.openmpi"
    Path("stand_in.c").write_text(STAND_IN)
    Path("model.c").write_text(CALLER)
    run(compiler, "-shared", "-fPIC", "stand_in.c", "-o", "libstand_in.so").must()
    run(compiler, "model.c", "-o", "model", f"{here}/libstand_in.so").must()
    script = f"mpiexec.mpich -n 2 {here}/model" if trigger else on(2, here / "model")
    assert plainly(script).must().text.count("it returned") == 2
    launched = launch(script)
    expect(launched.text.count("it returned") == 2, launched)
