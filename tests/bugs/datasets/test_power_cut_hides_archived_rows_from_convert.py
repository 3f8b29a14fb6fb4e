"""Every reader of an archive has each released step, even after its host has lost power."""

import xarray

from lab import Lab, expect
from lab.archives import await_release, start_archive, steps_in
from lab.dated_models import put_hours
from lab.netcdf_files import convert, raw

STEPS = list(range(9))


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
