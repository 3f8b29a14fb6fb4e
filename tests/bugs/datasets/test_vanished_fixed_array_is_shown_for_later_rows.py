"""A range of archived rows shows only the fixed arrays that one of its steps had."""

import numpy as np
import xarray

import sluice
from lab import Lab, expect
from lab.archives import archive
from lab.dated_models import FIELD, TIME, put_hours
from lab.netcdf_files import convert, loaded

WITH_CO2 = sluice.Declaration([TIME, FIELD, sluice.Array("co2", "float64", fixed=True)])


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
