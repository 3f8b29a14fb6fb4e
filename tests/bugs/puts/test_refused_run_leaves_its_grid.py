"""After a second run has been refused, the first can finish its step, as in 0.6.0.

Cause: a new run's put of fixed pieces alone is let into another run's unfinished step
(`ObjectionToNewcomer` in src/core/steps/runs.cpp), though the stream is known to have other values.
It stays there when that run's next put is refused, so only a rewind or an abort helps.

Rule: a run that is refused leaves the step as its own run can finish it.
"""

import numpy as np

import sluice
from lab import Lab, error_of, expect, open_bug

ARRAYS = [sluice.Array(name, "float64", 2, fixed=name == "x") for name in "xtu"]
LAYOUT = sluice.Declaration(ARRAYS, consumers={"g": 1})


@open_bug("refused_run_leaves_its_grid")
def test_refused_run_leaves_its_grid(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()

    def launch(run: str, first: int, grid: float, value: float, *, ends: bool = True) -> None:
        writer = client.writer("s", run=run)
        writer.put(first, {"x": np.full(2, grid)}, LAYOUT, seal=False)
        for step in range(first, 2):
            writer.put(step, {"t": np.full(2, value)}, LAYOUT, seal=False)
            if step == 0 or ends:
                writer.put(step, {"u": np.full(2, value)}, LAYOUT)

    launch("a", 0, 7.0, 1.0, ends=False)
    refusal = error_of(lambda: launch("b", 1, 8.0 if trigger else 7.0, 2.0))
    assert isinstance(refusal, sluice.errors.ConflictError)
    error = error_of(lambda: launch("a", 1, 7.0, 1.0))
    expect(error is None, f"the first run cannot go on: {error}")
