"""There is one row for each period, which after a rewind is exact or masked.

The first day's last four hours are aborted, and three days later the model is rewound to the first
of them.
"""

import pytest

from lab import PATIENCE, Lab, expect
from lab.archives import await_release, opened, start_archive
from lab.dated_models import put_hours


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
