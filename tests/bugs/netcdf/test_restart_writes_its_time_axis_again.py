"""A script that writes its whole time axis with each record, and is restarted.

`file["time"][:n] = times` gives the earlier records the values that they have. The first launch may
do that. In a second, which appends, it is taken for the start of an overwrite from record 0: the
sync fails, the close fails, and the new records are not saved. Only "other values" should be an
error.

Cause: `File::WriteRecord` (bindings/netcdf/layer/file.cpp) compares with the remembered values only
while the outlet is under way. Otherwise `File::Begun` goes back to that record at once.

Rule: a write of the remembered values begins no overwrite by itself. Keep it aside, and count it
only if the rest of that record follows.
"""

from lab import Lab, expect, open_bug
from lab.netcdf_models import firsts, in_stream, launch

RECORDS = """
for count in {}:
    if {}:
        file["time"][:count] = np.arange(1, count + 1)
    write(file, count - 1, count)
    file.sync()
file.close()
"""


@open_bug("restart_writes_its_time_axis_again")
def test_restart_writes_its_time_axis_again(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("file = create()" + RECORDS.format([1, 2], True)).must()
    ended = launch("file = reopen()" + RECORDS.format([3, 4], trigger))
    expect(ended.code == 0 and firsts(in_stream(cluster)) == [1, 2, 3, 4], ended)
