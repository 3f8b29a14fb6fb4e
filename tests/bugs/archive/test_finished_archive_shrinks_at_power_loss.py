"""If the power fails soon after the archive has exited with 0, `zarr.open` shows only the first of
its steps, for good.

Trigger: the host loses power within the kernel's write-back time of the run's end. The chunks and
`.zmetadata` are whole, so xarray is right. But zarr-python 2 reads each variable's own `.zarray` by
default, which the manual warns of only "while it is growing". Only another run of the archive mends
it, and that needs a cluster.
Cause: src/archive/series/publisher.cpp (OverwriteAlike) never syncs, and nothing does so at the end
of the stream.
"""

import zarr

from lab import PATIENCE, Lab, expect, open_bug
from lab.archives import await_release, start_archive, steps_in
from lab.models import put


@open_bug("finished_archive_shrinks_at_power_loss")
def test_finished_archive_shrinks_at_power_loss(lab: Lab, trigger: bool) -> None:
    disk = lab.disk("disk", "64m")
    client = lab.up("--nodes", 3).connect()
    archiver = start_archive(lab, to="disk/out")
    with client.writer("s") as writer:
        for step in range(6):
            put(writer, step)
            await_release(client)
    assert archiver.wait(PATIENCE) == 0

    if trigger:
        disk.cut_power()
    disk.mount_again()
    assert steps_in("disk/out") == list(range(6))
    rows = zarr.open("disk/out", mode="r")["a"].shape[0]
    expect(rows == 6, f"zarr.open shows {rows} of the 6 steps")
