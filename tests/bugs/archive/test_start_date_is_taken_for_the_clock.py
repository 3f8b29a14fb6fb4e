"""Monthly means go by the steps' own time, or are refused.

`time` is in digits, and each step also has `start`, the run's first hour, which never changes. The
archive makes one mean of January and February, and exits with 0. So did 0.6.0.

Cause: `Clock::Among` in src/archive/time/clock.cpp takes any other number that has dates.

Rule: a clock that stands in for the likeliest time must advance when that does.
"""

import numpy as np

import sluice
from lab import Lab, expect, open_bug
from lab.archives import archive, opened
from lab.dated_models import FIELD


@open_bug("start_date_is_taken_for_the_clock")
def test_start_date_is_taken_for_the_clock(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    time = sluice.Array("time", "float64", units="day as %Y%m%d.%f")
    start = sluice.Array("start", "float64", units="hours since 2000-01-01" if trigger else "1")
    layout = sluice.Declaration([time, start, FIELD], consumers={"archive": 1})
    with cluster.connect().writer("s") as model:
        for step, date in enumerate([20000115.0, 20000125.0, 20000215.0, 20000225.0]):
            field = np.full(4, step, "float32")
            model.put(step, {"time": np.array(date), "start": np.array(0.0), "a": field}, layout)
    if archive(cluster, "--mean", "month").code == 0:
        means = opened(decode_times=False).a.values[:, 0].tolist()
        expect(means == [0.5, 2.5], f"the means are {means}")
