"""A Fortran program may set and ask for a variable's chunks under the layer."""

from pathlib import Path

import pytest
import xarray

from lab import Lab, expect, run, shell

MODEL = """
program model
  use netcdf
  implicit none
  integer :: file, x, time, sst, chunks(2)
  logical :: whole
  character(20) :: how
  call get_command_argument(1, how)
  if (how == 'reader') then
    call ok(nf90_open('out/his.zarr', nf90_nowrite, file))
    call ok(nf90_inq_varid(file, 'sst', sst))
    call ok(nf90_inquire_variable(file, sst, contiguous=whole, chunksizes=chunks))
    stop
  end if
  call ok(nf90_create('his.nc', nf90_netcdf4, file))
  call ok(nf90_def_dim(file, 'x', 4, x))
  call ok(nf90_def_dim(file, 'time', nf90_unlimited, time))
  select case (how)
  case ('chunksizes')
    call ok(nf90_def_var(file, 'sst', nf90_float, [x, time], sst, chunksizes=[4, 1]))
  case ('cache_size')
    call ok(nf90_def_var(file, 'sst', nf90_float, [x, time], sst, cache_size=4))
  case default
    call ok(nf90_def_var(file, 'sst', nf90_float, [x, time], sst))
  end select
  if (how == 'def_var_chunking') call ok(nf90_def_var_chunking(file, sst, nf90_chunked, [4, 1]))
  if (how == 'inquire') call ok(nf90_inquire_variable(file, sst, chunksizes=chunks))
  call ok(nf90_enddef(file))
  call ok(nf90_put_var(file, sst, [1., 2., 3., 4.], [1, 1]))
  call ok(nf90_close(file))
contains
  subroutine ok(status)
    integer, intent(in) :: status
    if (status /= nf90_noerr) error stop nf90_strerror(status)
  end subroutine
end program
"""


@pytest.mark.parametrize(
    "how", ["chunksizes", "def_var_chunking", "cache_size", "inquire", "reader"]
)
def test_fortran_chunking_crashes_model(lab: Lab, trigger: bool, how: str) -> None:
    Path("model.f90").write_text(MODEL)
    shell("gfortran $(nf-config --fflags) model.f90 -lnetcdff -o model")
    reads = trigger and how == "reader"
    call = how if trigger and not reads else "plain"
    Path("own").mkdir()
    run(lab.folder / "model", call, cwd=Path("own")).must()  # The program is valid.

    cluster = lab.up("--nodes", 3, "--flash", 0)
    launch = cluster.sluice("run", "--netcdf", "his.nc", "--archive", "out", "--", "./model", call)
    expect(launch.code == 0, f"the model ended with {launch.code}")
    assert xarray.open_zarr("out/his.zarr")["sst"].values.tolist() == [[1, 2, 3, 4]]  # type: ignore[no-untyped-call]
    if reads:
        reader = cluster.sluice("run", "--netcdf", "--", "./model", "reader")
        expect(reader.code == 0, f"the reader ended with {reader.code}")
