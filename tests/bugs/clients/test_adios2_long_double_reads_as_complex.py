"""An ADIOS2 array of `long double` reads as meaningless complex numbers through Sluice's own API,
with no error.

Trigger: an ADIOS2 model with such an array, and a reader in Python, `sluice get`, an export or an
archive.
Cause: bindings/adios2/catalog.cpp (DTypeFor) declares it as complex128, only because that has the
same size.
"""

from pathlib import Path

from lab import Lab, expect, open_bug, run
from lab.adios import ENVIRONMENT, PREFIX


@open_bug("adios2_long_double_reads_as_complex")
def test_adios2_long_double_reads_as_complex(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    source = Path(__file__).with_name("long_double_writer.cpp")
    libraries = [
        "-ladios2_cxx_mpi",
        "-ladios2_cxx",
        "-lmpi",
        f"-L{PREFIX}/lib",
        f"-Wl,-rpath,{PREFIX}/lib",
    ]
    run(
        "c++",
        "-DADIOS2_USE_MPI",
        "-DOMPI_SKIP_MPICXX",
        f"-I{PREFIX}/include",
        source,
        *libraries,
        "-o",
        "model",
    ).must()
    run(
        PREFIX / "bin/mpiexec",
        "-n",
        1,
        "./model",
        *(["long"] if trigger else []),
        env=ENVIRONMENT | {"TMPDIR": str(lab.folder)},
    ).must()

    read = client.observer("s").open(0)["t"][...]
    expect(
        (trigger and read.dtype == "uint8") or read.tolist() == [1.5, 2.5],
        f"1.5 and 2.5 read as {read!r}",
    )
