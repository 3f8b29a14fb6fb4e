"""NetCDF's default fill value is missing "except in bytes and text".

Ranks share a file with a record variable of unsigned bytes, of over 1 KiB, that has no _FillValue
and is written whole. xarray reads 255, 254, 253 from the real file, and from the archive of the
same variable if it has at most 1 KiB. From the archive of this one it reads NaN, 254, 253, with
`_FillValue = 255`. So every 255, or -127 in signed bytes, is lost to means and plots.

Cause: Layout::Of with a team (layer/layout.cpp) gives every spread record variable a `fill`, for
its holes, which undoes the exception in ArrayOf. A fill is also a mark of missing values.

Rule: write the holes of bytes out, as Shares::FillText does for text, and declare no fill.
"""

import xarray

from lab import Lab, expect, open_bug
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


@open_bug("shared_bytes_gain_a_fill_value")
def test_shared_bytes_gain_a_fill_value(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    script = on(2, build(BODY, trigger))
    plainly(script).must()
    launch(script, "--archive", "out").must()
    assert xarray.open_dataset("real/his.nc")["cloud"].values[0, :3].tolist() == [255, 254, 253]
    got = xarray.open_zarr("out/his.zarr")["cloud"].values[0, :3].tolist()  # type: ignore[no-untyped-call]
    expect(got == [255, 254, 253], got)
