"""A restarted rank can repeat its first step any number of times."""

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect


@pytest.mark.usefixtures("one_run")
def test_second_repeat_of_fixed_put_conflicts(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    arrays = [sluice.Array(name, "float64", 4, fixed=name == "grid") for name in ("grid", "t")]
    model = sluice.Declaration(arrays, consumers={"g": 1})

    def put(writer: sluice.Writer, step: int, is_first: bool) -> None:
        if is_first:
            writer.put(step, {"grid": np.arange(4.0)}, model, seal=False)
        writer.put(step, {"t": np.full(4, 1.0 + step)}, model)

    before = client.writer("s")
    put(before, 0, True)
    put(before, 1, False)

    # Without the trigger, it restarts at the step at which the first writer began.
    restarted, checkpoint = client.writer("s"), 1 if trigger else 0
    put(restarted, checkpoint, True)
    error = error_of(lambda: put(restarted, checkpoint, True))
    expect(error is None, f"puts that have just succeeded are refused: {error}")
