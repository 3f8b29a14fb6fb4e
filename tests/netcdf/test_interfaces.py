"""The layer serves all that netCDF's Fortran and C++ libraries import, and copies numbers right."""

import functools
import json
import re
import subprocess
import sys
from pathlib import Path

import pytest
from harness import run
from launching import HERE, LATER, launch, model, series, stream_of

import sluice
from support import ROOT

pytest_plugins = ["launch_fixtures"]

CLASSIC, NETCDF4, REFUSED = 0, 0x1000, "-68"
MPICH = ROOT / "build" / "deps" / "mpich"
HEADERS = "#include <netcdf.h>\n#include <netcdf_mem.h>\n#include <netcdf_filter.h>\n"
# No installed header has these.
UNDECLARED = """
int nc_def_var_chunking_ints(int ncid, int varid, int storage, const int *chunksizesp);
int nc_inq_var_chunking_ints(int ncid, int varid, int *storagep, int *chunksizesp);
int nc_set_var_chunk_cache_ints(int ncid, int varid, int size, int nelems, int preemption);
int nc_get_var_chunk_cache_ints(int ncid, int varid, int *sizep, int *nelemsp, int *preemptionp);
int nc_var_par_access(int ncid, int varid, int par_access);
"""
# The two that open in parallel call nc_create_par and nc_open_par, which have their own tests.
WITHOUT_A_FILE = re.compile(
    "nc(err|opts|typelen|_advise|_strerror|_inq_libvers|_free_.*|_[gs]et_chunk_cache_ints|_open_mem"
    "|_set_default_format|_set_log_level|_delete.*|_(create|open)_par_fortran)"
)
OPENERS = {
    "nc_create": "0, id",
    "nc__create": "0, 0, None, id",
    "nc__create_mp": "0, 0, 0, None, id",
    "nccreate": "0",
    "nc_open": "1, id",
    "nc__open": "1, None, id",
    "nc__open_mp": "1, 0, None, id",
    "ncopen": "1",
}
CANNOT_BE_CARRIED = re.compile("nc_(def|insert)_(grp|(array_)?compound|vlen|enum|opaque)")


@functools.cache
def entries() -> dict[str, list[str]]:
    """Those that take a file, with their parameters."""
    imported = set()
    for library in "libnetcdff.so", "libnetcdf_c++4.so":
        path = run("cc", f"-print-file-name={library}").strip()
        imported |= set(re.findall(r" U (nc\w+)", run("nm", "-D", path)))
    declared = run("cc", "-E", "-P", "-", input=HEADERS) + UNDECLARED
    prototypes = dict(re.findall(r"\b(nc\w+)\s*\(([^()]*)\)\s*;", declared))
    names = sorted(name for name in imported - {*OPENERS} if not WITHOUT_A_FILE.fullmatch(name))
    assert len(names) > 250
    return {name: [each.strip() for each in prototypes[name].split(",")] for name in names}


def is_alike(own: str, real: str) -> bool:
    """A call that is wrong in two ways may be told of either."""
    entry, status, *_ = own.split()
    if status == REFUSED:
        return CANNOT_BE_CARRIED.match(entry) is not None
    return own == real or (status.startswith("-") and real.split()[1].startswith("-"))


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("state", ["defining", "writing", "reading"])
@pytest.mark.parametrize(
    ("library", "mode"),
    [("libnetcdf.so", NETCDF4), ("libnetcdf.so", CLASSIC), (LATER / "lib/libnetcdf.so", NETCDF4)],
    ids=["4.9", "classic", "4.10"],
)
def test_each_entry_answers_as_for_a_real_file(library: str | Path, mode: int, state: str) -> None:
    if isinstance(library, Path) and not library.exists():
        pytest.skip("needs netCDF 4.10")
    python = LATER / "bin/python" if isinstance(library, Path) else sys.executable
    # netCDF itself takes a classic file's state for that of netCDF-4 in these.
    tried = {k: v for k, v in entries().items() if mode == NETCDF4 or not k.endswith("_ints")}
    program = [str(word) for word in (python, "-B", HERE / "entries.py", library, mode, state)]
    Path("real").mkdir()
    wanted = run(*program, cwd="real", input=json.dumps(tried)).splitlines()
    words = ["sluice", "run", "--netcdf", "./*.nc", "--consumers", "test", "--", *program]
    ended = subprocess.run(
        words, input=json.dumps(tried), capture_output=True, text=True, check=False
    )
    got = ended.stdout.splitlines()
    assert len(got) == len(wanted) == len(tried), (got[-1], ended.returncode)
    differing = [pair for pair in zip(got, wanted, strict=True) if not is_alike(*pair)]
    assert not differing, str(differing)


@pytest.mark.parametrize("entry", OPENERS)
def test_each_way_to_open_a_file_is_diverted(client: sluice.Client, entry: str) -> None:
    program = f"""
    import ctypes
    ctypes.CDLL("libnetcdf.so", ctypes.RTLD_GLOBAL)
    library, file = ctypes.CDLL(None), ctypes.c_int()
    id = ctypes.byref(file)
    if {"open" in entry}:
        create().close()
    answer = library.{entry}(b"his.nc", {OPENERS[entry]})
    file = file.value or answer  # Version 2's entries return it.
    if {"create" in entry}:
        library.nc_def_dim(file, b"time", ctypes.c_size_t(0), None)
        library.nc_def_var(file, b"time", 6, 1, np.zeros(1, "i4").ctypes, None)
        library.nc_enddef(file)
    library.nc_put_var1_double(file, 0, np.zeros(1, "i8").ctypes, np.full(1, 7.0).ctypes)
    sys.exit(library.nc_close(file))
    """
    launch(model(program))
    assert series(client, stream=stream_of()) == [7]


def copied(file: str) -> dict[str, int]:
    """The numbers that a source file of the layer names."""
    text = (ROOT / "bindings" / "netcdf" / file).read_text()
    return {name: int(value, 0) for name, value in re.findall(r" (k\w+) = (-?\w+);", text)}


def assert_declared(header: str, numbers: dict[str, int], *compiler: object) -> None:
    claims = [f'_Static_assert({name} == {value}, "{name}");' for name, value in numbers.items()]
    assert claims
    Path("claims.c").write_text("\n".join([f"#include <{header}>", *claims]))
    run(*compiler, "-fsyntax-only", "claims.c")


@pytest.mark.parametrize(
    "compiler", [["mpicc.mpich"], ["cc", f"-I{MPICH}/include"]], ids=["4.0", "4"]
)
def test_mpichs_handles(compiler: list[str]) -> None:
    if compiler[0] == "cc" and not MPICH.exists():
        pytest.skip("needs a later MPICH 4")
    names = {
        "kByte": "MPI_BYTE",
        "kLong": "MPI_LONG",
        "kUint64": "MPI_UINT64_T",
        "kNullType": "MPI_DATATYPE_NULL",
        "kSum": "MPI_SUM",
        "kMax": "MPI_MAX",
    }
    numbers = {names[name]: value for name, value in copied("layer/mpich.h").items()}
    assert_declared("mpi.h", numbers, *compiler)
    source = """
    #include <mpi.h>
    #include "layer/mpich.h"
    using sluice::netcdf::mpich::IsCommunicator;
    static_assert(IsCommunicator(MPI_COMM_WORLD) && IsCommunicator(MPI_COMM_SELF));
    static_assert(!IsCommunicator(MPI_INFO_NULL) && !IsCommunicator(MPI_BYTE));
    """
    run(*compiler, f"-I{ROOT}/bindings/netcdf", "-fsyntax-only", "-xc++", "-", input=source)


def test_numbers_that_name_their_origin() -> None:
    """Such a line ends with a comment that is the name in PnetCDF's header, which has netCDF's."""
    numbers = {}
    for path in (ROOT / "bindings" / "netcdf").rglob("*.[ch]*"):
        for value, name in re.findall(r"= (-?\w+)(?: })?; +// (NC_\w+)$", path.read_text(), re.M):
            numbers[name] = int(value, 0)
    assert {"NC_EIO", "NC_EINVAL_CMODE"} <= set(numbers)
    assert_declared("pnetcdf.h", numbers, "mpicc.openmpi")
