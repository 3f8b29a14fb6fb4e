"""An archive that has every step can be joined with its stream, however often the hosts reboot.

The model numbers its steps 0, 10, 20 and so on. All hosts reboot twice, and each time the model
restarts at its last archived step. The join then says that step 1, which was never put, "was lost",
and does so for good. In 0.6.0 it gave all.

Cause: `KeepGapsOfLoss` keeps the first number of the earlier loss's doubtful range, and `LossesOf`
in src/node/gateway/images.cpp lists it as sure, though `gaps.doubted` has it. It shows only if the
disks knew of step 0's release.

Rule: a doubt does not become a sure loss by age, and one that an archive has settled stays settled.
"""

import xarray

from lab import Lab, expect, open_bug
from lab.archives import archive
from lab.dated_models import put_hours
from sluice.errors import DataLostError


@open_bug("second_reboot_calls_unused_numbers_lost", by_chance=True)
def test_second_reboot_calls_unused_numbers_lost(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3, "--flash", 0)
    cluster.connect().subscribe("s", "archive")
    legs = [[0, 10], [10, 20, 30], [30, 40]][: 3 if trigger else 2]
    for steps in legs:
        if steps[0] > 0:
            cluster.reboot()
            cluster.sluice("rewind", "s", steps[0]).must()
        with cluster.connect().writer("s") as model:
            put_hours(model, steps)
        if archive(cluster).code == 6:
            cluster.sluice("confirm", "s", "--group", "archive", "--consumer", 0).must()
        archive(cluster).must()

    try:
        shown = xarray.open_dataset("s", engine="sluice", archive="out").step.values.tolist()
    except DataLostError as error:
        shown = str(error)
    expect(shown == [*range(0, legs[-1][-1] + 1, 10)], f"the joined dataset gives {shown}")
