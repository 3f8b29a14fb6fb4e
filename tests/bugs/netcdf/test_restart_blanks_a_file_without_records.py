"""A restart that goes on in a file with no unlimited dimension.

A script gives its time axis a fixed length, syncs after each row, and is killed half way. Its
restart opens the file and writes the other rows. The real file, which `--keep-files` leaves beside
the stream, has every row and the coordinates. The step should have the same, or the restart should
be refused. Instead the step has fill values in all that the first launch wrote and synced, the
coordinates too, and `sluice run` exits with 0 and says nothing.

Cause: `File::KeepFixed` (bindings/netcdf/layer/file.cpp) stores nothing of a file that is one step,
and notes 0 kept variables, so `File::Resume` takes the file for one that was never written, even
when the kept file has the values.

Rule: note in the stub, before the first write returns, that a file has values which exist only in
memory. A later open that finds that note must load them, or refuse to send the step unless all of
it is written again.
"""

import netCDF4

from lab import Lab, expect, open_bug
from lab.netcdf_models import UNREAD, in_stream, launch

ROWS = "for row in {}: write(file, row, row + 1); file.sync()\n"


@open_bug("restart_blanks_a_file_without_records")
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
