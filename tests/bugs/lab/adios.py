"""ADIOS2 programs, built against the ADIOS2 that scripts/set-up.sh installs."""

import os
from pathlib import Path

import pytest

from lab.commands import BUILD, ROOT, run

PREFIX = ROOT / "build/deps/adios2"
PLUGIN = BUILD / "adios2"
ENVIRONMENT = {
    "ADIOS2_PLUGIN_PATH": str(PLUGIN),
    "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_osc": "^ucx",
    "OMPI_MCA_btl": "self,sm",
    "OMPI_MCA_mpi_yield_when_idle": "1",
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
}


class AdiosProgram:
    """Compiles an MPI program in C++ into the working folder, or skips the test."""

    def __init__(self, source: Path) -> None:
        if not (PLUGIN / "libsluice_adios2.so").exists():
            pytest.skip("the ADIOS2 plugin is not built")
        os.environ.update(ENVIRONMENT)
        self._path = Path(source.stem).resolve()
        libraries = [
            PREFIX / f"lib/lib{name}.so" for name in ("adios2_cxx_mpi", "adios2_cxx", "mpi")
        ]
        flags = ["-std=c++20", "-DADIOS2_USE_MPI", "-idirafter", PREFIX / "include"]
        linking = f"-Wl,-rpath,{PREFIX / 'lib'},--allow-shlib-undefined"
        run("c++", *flags, source, "-o", self._path, *libraries, linking).must()

    def words(self, ranks: int, *arguments: object) -> list[object]:
        """The command that runs it."""
        mpiexec = [PREFIX / "bin/mpiexec", "--oversubscribe", "--bind-to", "none"]
        return [*mpiexec, "-n", ranks, self._path, *arguments]
