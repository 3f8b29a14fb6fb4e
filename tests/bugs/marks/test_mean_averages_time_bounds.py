"""The bounds of a mean's time say which hours it covers."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import archived
from lab.models import put_stream

START, HOUR = np.datetime64("2026-01-01T00", "ns"), np.timedelta64(1, "h")


def test_mean_averages_time_bounds(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    arrays = [
        sluice.Array(
            "time", "float64", units="hours since 2026-01-01", attrs={"bounds": "time_bnds"}
        ),
        sluice.Array("time_bnds", "float64", 2, dims="nv"),
        sluice.Array(
            "rain", "float32", attrs={"coordinates": "time", "cell_methods": "time: mean"}
        ),
    ]
    hours = [
        {"time": np.float64(h + 0.5), "time_bnds": np.array([h, h + 1.0]), "rain": np.float32(1)}
        for h in range(30)
    ]
    put_stream(cluster, arrays, hours)

    period = 24 if trigger else 1
    means = archived(cluster, "--mean", period)

    assert means is not None
    assert (means["rain"] == 1).all()
    named = means["time"].attrs.get("bounds", means["time"].encoding.get("bounds"))
    bounds = named and ((means[named].values - START) / HOUR).tolist()
    covered = [[first, min(first + period, 30)] for first in range(0, 30, period)]
    expect(
        bounds == covered,
        f"the rows cover the hours {covered}, but their bounds are {bounds}",
    )
