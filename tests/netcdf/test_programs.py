"""Programs that know only netCDF."""

import shlex
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray
from harness import run
from launching import HERE, PYTHONS, assert_same, launch, model, series, steps_of, stream_of

import sluice

pytest_plugins = ["launch_fixtures"]


def assert_as_its_own_file(client: sluice.Client, *command: object, ignored: str = "") -> None:
    Path("real").mkdir()
    run(*command, cwd="real")
    launch(command)
    assert_same(steps_of(client, stream_of()), "real/his.nc", [ignored])


def built_in_fortran(*libraries: object) -> Path:
    flags = shlex.split(run("nf-config", "--fflags"))
    run("gfortran", HERE / "history.f90", "-o", "history", *flags, *libraries, "-lnetcdff")
    return Path("history").resolve()


def test_fortran(client: sluice.Client) -> None:
    assert_as_its_own_file(client, built_in_fortran())
    assert netCDF4.Dataset("rst.nc").title == "A restart"
    with pytest.raises(OSError, match=r"his\.nc"):
        netCDF4.Dataset("his.nc")  # The stub is not mistaken for an empty result.


def test_installed_and_linked_in(
    client: sluice.Client, prefix: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PATH", str(prefix / "bin"), prepend=":")
    (layer,) = prefix.glob("**/libsluice_netcdf.so")
    linked = built_in_fortran("-Wl,--no-as-needed", layer, f"-Wl,-rpath,{layer.parent}")
    assert_as_its_own_file(client, "env", "-u", "LD_PRELOAD", linked)


@pytest.mark.parametrize("python", PYTHONS)
@pytest.mark.parametrize("options", ["unlimited_dims='time'", "format='NETCDF3_CLASSIC'"])
def test_xarray(client: sluice.Client, python: Path, options: str) -> None:
    """It defines and writes one variable after another, and the coordinates last."""
    program = f"""
import numpy as np, xarray
days = np.arange("2000-01-01", "2000-01-04", dtype="M8[D]").astype("M8[ns]")
values = np.arange(12.0).reshape(3, 4)
xarray.Dataset(
    {{"sst": (("time", "x"), values, {{"units": "K"}}), "ice": (("time", "x"), values > 4)}},
    {{"time": days, "x": [1.0, 2, 4, 8]}},
    {{"title": "Kattegat ø"}},
).to_netcdf("his.nc", engine="netcdf4", {options})
"""
    assert_as_its_own_file(client, python, "-c", program)


@pytest.fixture
def source() -> Path:
    grid = ["-settaxis,2000-01-01,00:00:00,1day", "-duplicate,4", "-topo,r36x18"]
    run("cdo", "-s", "-f", "nc", "-r", *grid, "source.nc")
    return Path("source.nc").resolve()


@pytest.mark.parametrize("kind", ["classic", "nc4"])
def test_nccopy(client: sluice.Client, source: Path, kind: str) -> None:
    assert_as_its_own_file(client, "nccopy", "-k", kind, source, "his.nc")


@pytest.mark.parametrize("kind", ["nc", "nc4"])
def test_cdo(client: sluice.Client, source: Path, kind: str) -> None:
    command = ["cdo", "-s", "-f", kind, "mulc,2", source, "his.nc"]
    assert_as_its_own_file(client, *command, ignored="history")


@pytest.mark.usefixtures("client")
def test_from_a_model_to_an_archive(source: Path) -> None:
    launch(["cdo", "-s", "copy", source, "his.nc"], readers=["--archive", "out"])
    saved, wanted = xarray.open_zarr("out/his.zarr"), xarray.open_dataset(source)
    for name in ("topo", "time", "lat", "lon"):
        np.testing.assert_array_equal(saved[name], wanted[name])


def test_default_fill_is_missing(client: sluice.Client) -> None:
    launch(model("with create() as file: file['u'][0, :2] = 1"))
    (step,) = steps_of(client, stream_of())
    assert int(step.to_xarray(["u"])["u"].count()) == 2


def test_a_rank_holds_two_records(client: sluice.Client) -> None:
    program = """
    def held(field): return int(open("/proc/self/status").read().split(field)[1].split()[0]) << 10
    leg([0], "his-first.nc")  # The client's own memory comes with its first use.
    values = np.random.default_rng(0).random(1 << 22, "f4")
    with netCDF4.Dataset("his.nc", "w") as file:
        file.createDimension("time", None)
        file.createDimension("x", values.size)
        for name in "uv":
            file.createVariable(name, "f4", ("time", "x")).set_auto_mask(False)
        before = held("VmRSS:")
        for record in range(6):
            file["u"][record] = file["v"][record] = values
    print((held("VmHWM:") - before) / (2 * values.nbytes), file=sys.stderr)
    """
    said = launch(model(program))
    (records,) = (float(line) for line in said.splitlines() if line[0].isdigit())
    print("records held:", records)
    assert records < 3.5  # The rest is the client's bytes in flight.
    assert len(series(client, "u")) == 6
    client.rewind(stream_of(), 0)


def test_a_forked_child_writes_its_own_file(client: sluice.Client) -> None:
    program = """
    with create() as file:
        write(file, 0, 1)
        if os.fork() == 0:
            leg([5], "his-child.nc")
            os._exit(0)
        os.wait()
        write(file, 1, 2)
    """
    launch(model(program))
    assert (series(client), series(client, stream=stream_of("his-child.nc"))) == ([1, 2], [5])


def test_a_file_that_is_closed_before_it_has_record_variables(client: sluice.Client) -> None:
    program = """
    with netCDF4.Dataset("his.nc", "w") as file:
        file.createDimension("time", None)
        file.createVariable("depth", "f8")[...] = 5
    with netCDF4.Dataset("his.nc", "a") as file:
        file.createVariable("time", "f8", "time")[:] = [1, 2]
    """
    assert_as_its_own_file(client, *model(program))


def test_a_file_that_is_closed_as_the_program_exits(client: sluice.Client) -> None:
    Path("late.c").write_text("""
    #include <netcdf.h>
    #include <stdlib.h>
    int file, dims[2], u;
    static void Close(void) { nc_close(file); }
    int main(void) {
      atexit(Close);
      nc_create("his.nc", 0, &file);
      nc_def_dim(file, "time", NC_UNLIMITED, &dims[0]);
      nc_def_dim(file, "x", 2, &dims[1]);
      nc_def_var(file, "u", NC_INT, 2, dims, &u);
      nc_enddef(file);
      for (int i = 0; i < 3; ++i) nc_put_var1_int(file, u, (size_t[]){i / 2, i % 2}, &i);
    }
    """)
    run("cc", "late.c", "-o", "late", "-lnetcdf")
    assert_as_its_own_file(client, Path("late").resolve())
