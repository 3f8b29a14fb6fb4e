"""A dataset whose range has lost steps fails.

The archive has steps 0 to 4, and steps 5 to 7 wait for it when all hosts reboot. The model goes on
at step 8.
"""

import xarray

from lab import Lab, expect
from lab.archives import archive, await_release, start_archive
from lab.dated_models import put_hours
from sluice.errors import SluiceError


def test_dataset_hides_lost_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, "--flash", 0)
    client = cluster.connect()
    archiver = start_archive(lab)
    put_hours(model := client.writer("s"), range(5))
    await_release(client)
    archiver.kill()
    archiver.wait()
    put_hours(model, range(5, 8))

    if trigger:
        cluster.reboot()
    cluster.sluice("rewind", "s", 8).must()
    with cluster.connect().writer("s") as model:
        put_hours(model, [8, 9])
    assert archive(cluster).code == (6 if trigger else 0)

    try:
        shown = xarray.open_dataset("s", engine="sluice", archive="out").step.values.tolist()
    except SluiceError:
        assert trigger
        return
    expect(shown == list(range(10)), f"the joined dataset has the steps {shown}, with no error")
