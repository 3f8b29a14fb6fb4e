"""There is one row for each period, which after a rewind is exact or masked.

The last four hours of the first day never reach the archive, since they are aborted. Three days
later the model is rewound to the first of them, to mend that. The store then has two rows for
2000-01-01, with means of 9.5 and 21.5 and a `step_count` of 20 and 4. The archive prints nothing of
it, and exits with 0. The right answer is one row, of 11.5 or masked. CDO's `timmean` or xarray's
`mean("time")` of such daily means counts that day twice. A period of 24 steps does the same.

Cause: `SeriesStore::KeepOnly` in src/archive/series/store.cpp takes the first step that goes for
the rewind's place. That begins the next row, so the short period stays closed. `ReopenPeriod` then
finds its sums gone, and lets the rest of the period make another row.

Rule: a step never begins a row in a period that has one. If the sums are gone, that row is masked,
as after any other rewind to before the restart points.
"""

import pytest

from lab import PATIENCE, Lab, expect, open_bug
from lab.archives import await_release, opened, start_archive
from lab.dated_models import put_hours


@open_bug("rewind_to_missing_steps_doubles_their_period")
@pytest.mark.parametrize("period", ["day", "24"])
def test_rewind_to_missing_steps_doubles_their_period(lab: Lab, trigger: bool, period: str) -> None:
    client = lab.up("--nodes", 3).connect()
    model = client.writer("s")
    put_hours(model, range(24))
    for step in range(20, 24) if trigger else ():
        client.abort("s", step)
    put_hours(model, range(24, 100))
    archiver = start_archive(lab, "--mean", period)
    await_release(client)

    client.rewind("s", 20)
    with client.writer("s") as model:
        put_hours(model, range(20, 48))
    assert archiver.wait(PATIENCE) == 0

    store = opened()
    rows = [*zip(store.step.values.tolist(), store.step_count.values.tolist(), strict=True)]
    expect(len(rows) == 2, f"two days have the rows {rows}, as first step and count")
