"""A restart of a file that is one step keeps the rows that were synced, or is refused."""

import netCDF4

from lab import Lab, expect
from lab.netcdf_models import UNREAD, in_stream, launch

ROWS = "for row in {}: write(file, row, row + 1); file.sync()\n"


def test_restart_blanks_a_file_without_records(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    options = (*UNREAD, "--keep-files")
    begin = "file = create(records=4)\n" + ROWS.format((0, 1))
    if trigger:
        assert launch(begin + "crash()", *options).code == 137
        begin = "file = reopen()\n"
    ended = launch(begin + ROWS.format((2, 3)) + "file.close()", *options)
    if trigger and ended.code != 0:
        return  # A refusal would be right too.
    with netCDF4.Dataset("his.nc") as real:
        assert real["u"][:, 0].tolist() == [1, 2, 3, 4]
    (rows,), (depth,) = in_stream(cluster), in_stream(cluster, "depth")
    expect(
        (rows[:, 0].tolist(), depth[0]) == ([1, 2, 3, 4], 5),
        f"the launch succeeded, and the step has u = {rows[:, 0]} and depth = {depth[0]}",
    )
