"""An array that a step lacks reads as missing, in an archive as in the stream.

A first leg has the fixed scalar `co2` = 280. The second, after a rewind, does not declare it. The
stream's own dataset of the second leg's steps rightly has no `co2`. The archive's dataset of the
same steps, and the daily files that `sluice convert` makes of them, have `co2` = 280, with no
`sluice_replaced_by` or other sign that none of their steps had it.

Cause: `TakeIn` in src/archive/series/intake.cpp logs only record arrays as lacking, so
`ArchivedRows::Has` is true of a fixed array for every row from its first on, and
`Outliner::AddArchive` in src/dataset/outline.cpp ends one only where another edition begins.

Rule: the archive notes where a fixed array ends, as it notes where one changes, and a range of rows
shows only the fixed arrays that one of its steps had.
"""

import numpy as np
import xarray

import sluice
from lab import Lab, expect, open_bug
from lab.archives import archive
from lab.dated_models import FIELD, TIME, put_hours
from lab.netcdf_files import convert, loaded

WITH_CO2 = sluice.Declaration([TIME, FIELD, sluice.Array("co2", "float64", fixed=True)])


@open_bug("vanished_fixed_array_is_shown_for_later_rows")
def test_vanished_fixed_array_is_shown_for_later_rows(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()

    def put_day(model: sluice.Writer, day: int, co2: float) -> None:
        values = {"time": np.array(24.0 * day), "a": np.zeros(4, "float32"), "co2": np.array(co2)}
        model.put(day, values, WITH_CO2)

    put_day(client.writer("s"), 0, 280.0)
    client.rewind("s", 1)
    with client.writer("s") as model:
        if trigger:
            put_hours(model, [1], hours=24)
        else:
            put_day(model, 1, 400.0)

    def co2_of(dataset: xarray.Dataset) -> float | None:
        return float(dataset.co2) if "co2" in dataset and dataset.co2.notnull() else None

    wanted = co2_of(xarray.open_dataset("s", engine="sluice", first_step=1))
    assert wanted == (None if trigger else 400)
    archive(cluster).must()
    convert("--per", "day").must()
    saved = co2_of(xarray.open_dataset("out", engine="sluice", first_step=1))
    in_file = co2_of(loaded("out_2000-01-02.nc"))
    expect(
        saved == in_file == wanted,
        f"step 1 has co2 = {wanted}, but its archived row has {saved}, and its file {in_file}",
    )
