"""Through Sluice's own API, an ADIOS2 array of `long double` reads as bytes."""

from pathlib import Path

from lab import Lab, expect, run
from lab.adios import ENVIRONMENT, PREFIX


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
        env=ENVIRONMENT,
    ).must()

    read = client.observer("s").open(0)["t"][...]
    expect(
        (trigger and read.dtype == "uint8") or read.tolist() == [1.5, 2.5],
        f"1.5 and 2.5 read as {read!r}",
    )
