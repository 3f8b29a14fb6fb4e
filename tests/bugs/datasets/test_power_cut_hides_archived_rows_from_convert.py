"""A released step is safely on disk, and every reader of the archive has it.

The archive's host loses power while the stream is open, as when a job's node fails. All nine steps
had been released, and `xarray.open_zarr` shows all nine. `sluice convert` writes a file of 1 row
and exits with 0, and xarray's engine `sluice` and the netCDF layer show 1 row, with no error. Only
another run of `sluice archive`, which needs a cluster, or `sluice prune` brings the others back.

Cause: `LoadOnce` in src/dataset/archived_rows.cpp cuts the log's rows down to the shape in
`step/.zarray`. `OverwriteAlike` in src/archive/series/publisher.cpp overwrites that file in place
without a sync, which only `Publisher::Sync` makes up for, once the stream has ended.

Rule: what decides which rows a reader sees is synced before their steps are released. The count
could come from `.zmetadata`, which is written last and is synced.
"""

import xarray

from lab import Lab, expect, open_bug
from lab.archives import await_release, start_archive, steps_in
from lab.dated_models import put_hours
from lab.netcdf_files import convert, raw

STEPS = list(range(9))


@open_bug("power_cut_hides_archived_rows_from_convert")
def test_power_cut_hides_archived_rows_from_convert(lab: Lab, trigger: bool) -> None:
    disk = lab.disk("disk", "64m")
    client = lab.up("--nodes", 3).connect()
    archiver = start_archive(lab, to="disk/out")
    model = client.writer("s")
    for step in STEPS:
        put_hours(model, [step])
        await_release(client)

    if trigger:
        disk.cut_power()
    archiver.kill()
    archiver.wait()
    disk.mount_again()
    assert steps_in("disk/out") == STEPS

    converted = convert(folder="disk/out")
    in_file = raw("out.nc", "step") if converted.code == 0 else STEPS
    shown = xarray.open_dataset("disk/out", engine="sluice").step.values.tolist()
    expect(
        in_file == STEPS and shown == STEPS,
        f"of the released steps {STEPS}, the converted file has {in_file}, and the engine {shown}",
    )
