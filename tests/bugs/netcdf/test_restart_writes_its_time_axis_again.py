"""A restart may write its earlier times again, unchanged, with each new record."""

from lab import Lab, expect
from lab.netcdf_models import firsts, in_stream, launch

RECORDS = """
for count in {}:
    if {}:
        file["time"][:count] = np.arange(1, count + 1)
    write(file, count - 1, count)
    file.sync()
file.close()
"""


def test_restart_writes_its_time_axis_again(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("file = create()" + RECORDS.format([1, 2], True)).must()
    ended = launch("file = reopen()" + RECORDS.format([3, 4], trigger))
    expect(ended.code == 0 and firsts(in_stream(cluster)) == [1, 2, 3, 4], ended)
