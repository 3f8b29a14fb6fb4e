"""Bytes without a _FillValue are all data, also in a large variable of a shared file."""

import xarray

from lab import Lab, expect
from lab.parallel_models import build, launch, on, plainly

BODY = r"""
  const int length = TRIGGER ? N : 600;
  unsigned char cloud[N];
  int id, own[2];
  define();
  own[0] = dims[0];
  OK(ncmpi_def_dim(file, "pixel", length, &own[1]));
  OK(ncmpi_def_var(file, "cloud", NC_UBYTE, 2, own, &id));
  OK(ncmpi_enddef(file));
  for (int i = 0; i < N; ++i) cloud[i] = 255 - i % 3;
  for (int record = 0; record < 2; ++record) {
    put_record(record);
    count[1] = length / ranks, start[1] = rank * count[1];
    OK(ncmpi_put_vara_uchar_all(file, id, start, count, cloud));
  }
  OK(ncmpi_close(file));
"""


def test_shared_bytes_gain_a_fill_value(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launch(script, "--archive", "out").must()
    assert xarray.open_dataset("real/his.nc")["cloud"].values[0, :3].tolist() == [255, 254, 253]
    got = xarray.open_zarr("out/his.zarr")["cloud"].values[0, :3].tolist()  # type: ignore[no-untyped-call]
    expect(got == [255, 254, 253], got)
