"""A stub that is put back has the records that it had when it was copied.

A job saves its output file with each checkpoint, and puts it back to restart. That is how a model
that appends at the file's length gets rid of the records after its checkpoint.
"""

import shutil

from lab import Lab, expect
from lab.netcdf_models import firsts, in_stream, launch

APPEND = """
file = reopen()
for time in {}:
    write(file, len(file.dimensions["time"]), time)
    file.sync()
"""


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
