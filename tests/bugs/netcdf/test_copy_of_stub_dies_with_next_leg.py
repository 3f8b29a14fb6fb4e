"""A copy of a leg's stub stays readable when the next leg creates the file again."""

import shutil

from lab import Lab, expect
from lab.netcdf_models import launch, model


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
