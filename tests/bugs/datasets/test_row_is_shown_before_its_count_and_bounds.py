"""A reader sees only whole rows, and `step_count` is the true count.

An archive of daily means is killed as it shows a new row. xarray's engine, the netCDF layer and
`sluice convert` then have that row with a `step_count` of 0, which means "masked", or with the time
bounds [0, 0], by which `--per` files it under the date that the units count from. There is no
error. After the archive has been run again and is right, `sluice convert` calls the wrong file "up
to date", so it stays wrong for good. A reader beside a running archive has the same window.

About one kill in 30 that comes just as `step/.zarray` changes shows it, so this test repeats the
kill until one does, up to 400 times.

Cause: `LoadOnce` in src/dataset/archived_rows.cpp takes the shape in `step/.zarray` for the rows
that are shown. `Publisher::ShowGrowth` in src/archive/series/publisher.cpp writes that file side by
side with the chunks of `step_count`, `NAME_step_count` and `TIME_bnds`, and not after them.

Rule: what decides which rows a reader sees is written last, as `.zmetadata` is for Zarr's readers.
"""

import subprocess
from contextlib import suppress
from pathlib import Path

import xarray

from lab import PATIENCE, SLUICE, Lab, expect, open_bug
from lab.archives import await_release, opened
from lab.dated_models import put_hours
from lab.netcdf_files import convert, raw
from sluice.errors import DataLostError

SHAPE = Path("out/step/.zarray")
ARCHIVE = (SLUICE, "archive", "s", "--to", "out", "--mean", "day")


@open_bug("row_is_shown_before_its_count_and_bounds")
def test_row_is_shown_before_its_count_and_bounds(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    model = client.writer("s")
    put_hours(model, range(4), hours=12)
    for day in range(2, 400 if trigger else 12):
        archiver = lab.spawn(*ARCHIVE, stdout=subprocess.DEVNULL)
        await_release(client)
        before = SHAPE.read_text()
        put_hours(model, [2 * day, 2 * day + 1], hours=12)
        while SHAPE.read_text() == before:
            assert archiver.poll() is None
        if not trigger:
            await_release(client)
        archiver.kill()
        archiver.wait()
        with suppress(DataLostError):
            if xarray.open_dataset(Path("out"), engine="sluice").step_count.values[-1] != 2:
                break
    convert("--per", "day").must()

    model.close()
    assert lab.spawn(*ARCHIVE).wait(PATIENCE) == 0
    assert set(opened().step_count.values) == {2}
    convert("--per", "day").must()
    counts = {path.name: raw(path, "step_count") for path in sorted(Path().glob("out_*.nc"))}
    wrong = {name: count for name, count in counts.items() if count != [2]}
    expect(not wrong, f"every day has 2 steps, but the files that are up to date say {wrong}")
