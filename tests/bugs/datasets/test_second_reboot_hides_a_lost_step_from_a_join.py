"""A joined dataset gives `data_lost` if its rows would skip a lost step, also after a later reboot.

Step 3 is lost in a reboot, and the model goes on at 4. The join says so. After a second reboot, it
gives the steps 0, 1, 2, 4, 5 and 6 without a word.

Cause: `KeepGapsOfLoss` in src/core/streams/gaps.cpp keeps only the first number of an earlier
loss's doubtful range, which the disks' lag puts at a step that the archive has. `LossesOf` in
src/node/gateway/images.cpp then lists that number as surely lost, and the others not at all.

Rule: an earlier loss keeps its whole doubtful range, as doubtful. `spared_before` must then settle
only the doubts of the reboot at which it was noted, or it hides the same step.
"""

import xarray

from lab import Lab, error_of, expect, open_bug
from lab.archives import archive, await_release, start_archive
from lab.dated_models import put_hours
from sluice.errors import DataLostError


# It does not show if the disks happen to know of step 3.
@open_bug("second_reboot_hides_a_lost_step_from_a_join", by_chance=True)
def test_second_reboot_hides_a_lost_step_from_a_join(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, "--flash", 0)
    client = cluster.connect()
    client.subscribe("s", "archive")
    archiver = start_archive(lab)
    writer = client.writer("s")
    put_hours(writer, [0, 1, 2])
    await_release(client)
    archiver.kill()
    archiver.wait()
    put_hours(writer, [3])

    for steps in [[4, 5], [6]][: 2 if trigger else 1]:
        cluster.reboot()
        cluster.sluice("rewind", "s", steps[0]).must()
        with cluster.connect().writer("s") as model:
            put_hours(model, steps)
        if archive(cluster).code == 6:
            cluster.sluice("confirm", "s", "--group", "archive", "--consumer", 0).must()
        archive(cluster).must()

    error = error_of(lambda: xarray.open_dataset("s", engine="sluice", archive="out"))
    expect(isinstance(error, DataLostError), f"step 3 is missing, but: {error!r}")
