"""Processes of one launch may take turns at a file.

Workers of a pool each open it, append at its length and close it. As with real files, that gives
all records.
"""

from lab import Lab, expect
from lab.netcdf_models import firsts, in_stream, launch

POOL = """
from concurrent.futures import ProcessPoolExecutor
def append(time):
    with reopen() as file:
        write(file, len(file.dimensions["time"]), time)
create().close()
workers = [ProcessPoolExecutor(1) for _ in range(3)]
for time, turn in enumerate({}, 1):
    workers[turn].submit(append, time).result()
"""


def test_workers_take_turns_at_a_file(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    ended = launch(POOL.format([0, 1, 1, 1, 0 if trigger else 2]))
    steps = firsts(in_stream(cluster))
    assert steps[:4] == [1, 2, 3, 4]
    stub = launch("print(netCDF4.Dataset('his.nc')['time'][:].tolist())").must().text.strip()
    expect(
        (ended.code, stub) == (0, "[1.0, 2.0, 3.0, 4.0, 5.0]"),
        f"the launch gave {ended.code}, the stream has the times {steps}, and the stub has {stub}",
    )
