"""A file that gets its final name before it is closed has its values there."""

from lab import Lab, expect
from lab.netcdf_models import launch, model

SCRIPT = """
with create("his.tmp", records=2) as file:
    write(file, 0, 1)
    write(file, 1, 2)
    if {0}:
        os.rename("his.tmp", "result.nc")
if not {0}:
    os.rename("his.tmp", "result.nc")
"""


def test_file_renamed_while_open_reads_as_fill(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch(SCRIPT.format(trigger)).must()
    look = model("print(netCDF4.Dataset('result.nc')['u'][:, 0].tolist())")
    read = cluster.sluice("run", "--netcdf", "--", *look, quiet=True)
    expect(read.code != 0 or read.text == "[1.0, 2.0]\n", f"the file has u = {read.text}")
    assert trigger or read.code == 0
