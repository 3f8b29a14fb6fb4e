"""A relaunch with the same calls finishes a step, even if its first call has only the time, or
nothing.
"""

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect

LAYOUT = sluice.Declaration(
    [sluice.Array("time", "float64", shared=True), *(sluice.Array(n, "float64", 4) for n in "tue")],
    consumers={"g": 1},
)
FIRST_CALLS = {"time": {"time": np.array(6.0)}, "empty": {"e": np.ones(0)}}


@pytest.mark.parametrize("way", ["puts", "draft"])
@pytest.mark.parametrize("first", FIRST_CALLS)
def test_relaunch_that_puts_its_time_first_conflicts(
    lab: Lab, trigger: bool, first: str, way: str
) -> None:
    client = lab.up().connect()
    calls = [{"t": np.ones(4)}, {"u": np.ones(4)}]
    calls.insert(0 if trigger else 1, FIRST_CALLS[first])

    killed = client.writer("s", run="first launch")
    for pieces in calls[:2]:
        killed.put(0, pieces, LAYOUT, seal=False)
    del killed

    def relaunch() -> None:
        with client.writer("s", run="second launch") as writer:
            if way == "draft":
                with writer.begin(0, LAYOUT) as draft:
                    for pieces in calls:
                        draft.add(pieces)
            else:
                for pieces in calls:
                    writer.put(0, pieces, LAYOUT, seal=pieces is calls[-1])

    error = error_of(relaunch)
    expect(error is None, f"the same calls are refused: {error}")
    assert (client.reader("s", "g").next()["u"][:] == 1).all()
