"""The last record of a failed leg lacks its time.

The model writes its time after its fields. It fails in between, and closes its file, which delivers
that record. The next leg creates the file with times later than all that the stream has, and should
go on, or be told to rewind that one record. It is refused, and the advice is `sluice rewind STREAM
0`, which would discard the whole run, and take it out of an archive.

Cause: `Outlet::Choose` (bindings/netcdf/layer/outlet.cpp) looks for a time only in the last note.

Rule: compare with the last note that has a time, and advise a rewind only of the steps after it.
"""

from lab import Lab, expect, open_bug
from lab.netcdf_models import launch, stream_of

FAILS = """
file = create()
write(file, 0, 1)
write(file, 1, 2)
file[{!r}][2] = 2.5
file.close()
sys.exit(1)
"""


@open_bug("record_without_time_refuses_next_leg")
def test_record_without_time_refuses_next_leg(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    assert launch(FAILS.format("u" if trigger else "time")).code == 1
    ended = launch("leg([3, 4])")
    expect(ended.code == 0 or f"sluice rewind '{stream_of()}' 2" in ended.err, ended)
