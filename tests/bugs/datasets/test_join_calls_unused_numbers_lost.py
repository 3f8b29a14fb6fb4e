"""A stream and its archive open as one dataset if they have every step, however it is numbered.

The model numbers its steps 0, 10, 20 and so on. The archive has them up to 20 when all hosts
reboot, and the model restarts at step 20. The archive then ends with 0, and lacks nothing.
"""

import xarray

from lab import Cluster, Lab, error_of, expect
from lab.archives import archive, await_release, start_archive
from lab.dated_models import put_hours
from sluice.errors import DataLostError


def archive_the_rest(cluster: Cluster) -> None:
    """It tells of the reboot once, unless the disks happened to know that nothing was lost."""
    if archive(cluster).code == 6:
        cluster.sluice("confirm", "s", "--group", "archive", "--consumer", 0).must()
    archive(cluster).must()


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
    archive_the_rest(cluster)

    try:
        shown = xarray.open_dataset("s", engine="sluice", archive="out").step.values.tolist()
    except DataLostError as error:
        shown = str(error)
    expect(shown == steps, f"the joined dataset gives {shown}")


def test_join_doubts_the_numbers_that_the_archive_had_not_passed(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3, "--flash", 0)
    client = cluster.connect()
    archiver = start_archive(lab)
    writer = client.writer("s")
    put_hours(writer, [0, 10])
    await_release(client)
    archiver.kill()
    archiver.wait()
    put_hours(writer, [15])

    cluster.reboot()
    cluster.sluice("rewind", "s", 20).must()
    with cluster.connect().writer("s") as model:
        put_hours(model, [20, 30])
    archive_the_rest(cluster)
    error = error_of(lambda: xarray.open_dataset("s", engine="sluice", archive="out"))
    expect(isinstance(error, DataLostError), f"step 15 is missing, but: {error!r}")
