"""A script gives its file the final name before it closes it.

It writes `his.tmp`, renames that to `result.nc` inside the `with` block, and succeeds. With real
files `result.nc` has the values, and so has a stub that is renamed after the close. This one gives
fill values for every variable, with no error, and `his.tmp` is back. A file with an unlimited
dimension that is renamed before its first record reads as having none.

Cause: `Place::WriteStub` (bindings/netcdf/layer/place.cpp) writes a new file at the old path when
the stream becomes known. The renamed stub stays as it was created, and `File::ReadSent` takes that
for an empty file.

Rule: a stub holds only what never changes, such as its id. Keep the rest beside the skeleton.
"""

from lab import Lab, expect, open_bug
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


@open_bug("file_renamed_while_open_reads_as_fill")
def test_file_renamed_while_open_reads_as_fill(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch(SCRIPT.format(trigger)).must()
    look = model("print(netCDF4.Dataset('result.nc')['u'][:, 0].tolist())")
    read = cluster.sluice("run", "--netcdf", "--", *look, quiet=True)
    expect(read.code != 0 or read.text == "[1.0, 2.0]\n", f"the file has u = {read.text}")
    assert trigger or read.code == 0
