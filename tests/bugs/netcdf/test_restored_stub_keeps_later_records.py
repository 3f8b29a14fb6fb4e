"""A job saves its output file with each checkpoint, and puts it back to restart.

That is how a model that appends at the file's length gets rid of the records after its checkpoint.
The copy was made when the file had two records, so the restart should find two, and the result
should be the times 1 to 5, as with real files. But the stub that is put back has four. The model
appends behind them, the stream has the times 1, 2, 3, 4, 3, 4, 5, and `sluice run` exits with 0.
With `--keep-files` the same job gives the right times.

Cause: a stub (`Stub`, bindings/netcdf/layer/place.h) does not say how many records its file has, so
an old copy equals the current one, and `File::Resume` takes the length from the notes.

Rule: write the number of records into the stub at each close, and refuse, or go on from there, if
the notes have records of later launches than the stub knows. An append whose time is not later
could be refused too.
"""

import shutil

from lab import Lab, expect, open_bug
from lab.netcdf_models import firsts, in_stream, launch

APPEND = """
file = reopen()
for time in {}:
    write(file, len(file.dimensions["time"]), time)
    file.sync()
"""


@open_bug("restored_stub_keeps_later_records")
def test_restored_stub_keeps_later_records(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    launch("leg([1, 2])").must()
    shutil.copy("his.nc", "saved.nc")
    assert launch(APPEND.format([3, 4] if trigger else []) + "crash()").code == 137
    shutil.copy("saved.nc", "his.nc")
    if launch(APPEND.format([3, 4, 5]) + "file.close()").code != 0 and trigger:
        return  # A refusal would be right too.
    got = firsts(in_stream(cluster, "time"))
    expect(got == [1, 2, 3, 4, 5], f"the launch succeeded, and the stream has the times {got}")
