"""A job script copies each leg's output aside, before the next leg creates the file again.

The copy reads as the first leg's file, until the second leg begins. From then on it gives "No such
file or directory", though the stream has all its records. A stub that was moved aside stays
readable.

Cause: `Place::ReplaceOldFile` (bindings/netcdf/layer/place.cpp) deletes the skeleton of the stub
that it replaces, which copies and hard links share.

Rule: keep a skeleton for as long as the notes have records of its file.
"""

import shutil

from lab import Lab, expect, open_bug
from lab.netcdf_models import launch, model


@open_bug("copy_of_stub_dies_with_next_leg")
def test_copy_of_stub_dies_with_next_leg(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    look = model("print(netCDF4.Dataset('leg1.nc')['u'][:, 0].tolist())")
    launch("leg([1, 2])").must()
    if trigger:
        shutil.copy("his.nc", "leg1.nc")
    else:
        shutil.move("his.nc", "leg1.nc")
    assert cluster.sluice("run", "--netcdf", "--", *look, quiet=True).text == "[1.0, 2.0]\n"
    launch("leg([3, 4])").must()
    read = cluster.sluice("run", "--netcdf", "--", *look, quiet=True)
    expect(read.text == "[1.0, 2.0]\n", read.err)
