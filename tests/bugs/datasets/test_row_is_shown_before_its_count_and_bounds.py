"""A reader sees only whole rows, with their true counts.

An archive of daily means is killed as it shows a new row. About one such kill in 30 comes between
two of its files, so the test repeats it.
"""

import subprocess
from contextlib import suppress
from pathlib import Path

import xarray

from lab import PATIENCE, SLUICE, Lab, expect
from lab.archives import await_release, opened
from lab.dated_models import put_hours
from lab.netcdf_files import convert, raw
from sluice.errors import DataLostError

SHAPE = Path("out/step/.zarray")
ARCHIVE = (SLUICE, "archive", "s", "--to", "out", "--mean", "day")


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
