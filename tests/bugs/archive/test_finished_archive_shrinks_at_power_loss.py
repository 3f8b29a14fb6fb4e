"""A finished archive shows all its rows after a loss of power."""

import zarr

from lab import PATIENCE, Lab, expect
from lab.archives import await_release, start_archive, steps_in
from lab.models import put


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
