"""The archive averages the time's bounds like a field, so a daily mean says that it covers 11:30 to
12:30.

Trigger: --mean on a stream whose time has CF `bounds`, as any model's hourly means have. Tools that
weight rows by their bounds, or turn a rate into a total, then take each day for an hour, and a
short last day for as long as a whole one. Exit code 0, no warning. With --min and --max, `time_min`
and `time_max` point to the same false bounds, and `time_bnds_min` has no units.
Cause: src/archive/series/catalog.cpp (Variable) keeps every attribute, and gives every array the
recipe's statistic. Nothing looks at what an attribute says about another array.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug
from lab.archives import archived
from lab.models import put_stream

START, HOUR = np.datetime64("2026-01-01T00", "ns"), np.timedelta64(1, "h")


@open_bug("mean_averages_time_bounds")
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
        bounds in (None, covered),
        f"the rows cover the hours {covered}, but their bounds are {bounds}",
    )
