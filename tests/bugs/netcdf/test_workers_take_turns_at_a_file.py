"""Two processes of one launch that take turns at a file.

Two workers of a pool each open the file, append at its length and close it, never at the same time.
With real files that gives all records. Here the first worker, when its turn comes again, is told
the length that the file had at its own last close: 1 instead of 4. Its close then fails, since the
other worker has opened the stream's rank. Worse, it has by then appended a note for step 1, which
takes the place of the notes of steps 1 to 3. So the stub has lost three records whose closes had
succeeded, and a restart is advised to rewind them away. Dated files under `stream =` fail in the
same way.

Cause: `Process::OutletFor` (bindings/netcdf/layer/process.cpp) keeps an outlet, with its notes and
its writer, until the process ends, and `File::Resume` and `Outlet::Begin` never look at the disk
again. `Outlet::Put` appends its note before it learns that its writer has been superseded.

Rule: whenever a file is opened or created, read the notes again if another process has changed
them, and then open a new writer.
"""

from lab import Lab, expect, open_bug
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


@open_bug("workers_take_turns_at_a_file")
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
