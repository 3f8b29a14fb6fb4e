"""A failed leg's last record, which lacks its time, costs at most a rewind of that record."""

from lab import Lab, expect
from lab.netcdf_models import launch, stream_of

FAILS = """
file = create()
write(file, 0, 1)
write(file, 1, 2)
file[{!r}][2] = 2.5
file.close()
sys.exit(1)
"""


def test_record_without_time_refuses_next_leg(lab: Lab, trigger: bool) -> None:
    lab.up("--nodes", 3)
    assert launch(FAILS.format("u" if trigger else "time")).code == 1
    ended = launch("leg([3, 4])")
    expect(ended.code == 0 or f"sluice rewind '{stream_of()}' 2" in ended.err, ended)
