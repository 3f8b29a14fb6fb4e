"""A stream and its archive open as one dataset if they have every step, however it is numbered.

The model numbers its steps 0, 10, 20 and so on. The archive has them up to 20 when all hosts
reboot, and the model restarts at step 20. The archive then ends with 0, and lacks nothing.

Cause: `CheckNoneLost` in src/dataset/joining.cpp takes the numbers between the last row within a
doubtful range and that range's end, here 11 to 19, for lost. They stay so for good.

Rule: a join doubts only what `sluice archive` would.
"""

import xarray

from lab import Lab, expect, open_bug
from lab.archives import archive, await_release, start_archive
from lab.dated_models import put_hours
from sluice.errors import DataLostError


@open_bug("join_calls_unused_numbers_lost")
def test_join_calls_unused_numbers_lost(lab: Lab, trigger: bool) -> None:
    steps = [each * (10 if trigger else 1) for each in range(5)]
    cluster = lab.up("--nodes", 3, "--flash", 0)
    client = cluster.connect()
    archiver = start_archive(lab)
    put_hours(client.writer("s"), steps[:3])
    await_release(client)
    archiver.kill()
    archiver.wait()

    cluster.reboot()
    cluster.sluice("rewind", "s", steps[2]).must()
    with cluster.connect().writer("s") as model:
        put_hours(model, steps[2:])
    assert archive(cluster).code == 6  # It tells of the reboot once.
    cluster.sluice("confirm", "s", "--group", "archive", "--consumer", 0).must()
    archive(cluster).must()

    try:
        shown = xarray.open_dataset("s", engine="sluice", archive="out").step.values.tolist()
    except DataLostError as error:
        shown = str(error)
    expect(shown == steps, f"the joined dataset gives {shown}")
