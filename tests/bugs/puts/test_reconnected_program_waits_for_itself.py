"""A lone program that reconnects within a step goes on with that step, as in 0.6.0.

Cause: the new client is another unnamed run, which inherits only from a dead one (`ObjectionToHeir`
in src/core/steps/runs.cpp). While the old writer's object lives, its lease does not lapse, so
the put waits for its whole timeout, and is told to end its own process.

Rule: a writer whose client was closed has ended. For any other, the advice can be followed.
"""

import numpy as np
import pytest

import sluice
from lab import Lab, error_of, expect, open_bug

LAYOUT = sluice.Declaration([sluice.Array(name, "float64", 2) for name in "tu"], consumers={"g": 1})


@open_bug("reconnected_program_waits_for_itself")
@pytest.mark.parametrize("way", ["closes_client", "keeps"])
def test_reconnected_program_waits_for_itself(lab: Lab, trigger: bool, way: str) -> None:
    lab.up("--nodes", 3)
    client = sluice.connect()
    writer = client.writer("s")
    writer.put(0, {"t": np.ones(2)}, LAYOUT, seal=False)
    if way == "closes_client":
        client.close()
    if not trigger:
        writer.detach()
    again = sluice.connect().writer("s")
    error = error_of(lambda: again.put(0, {"u": np.ones(2)}, LAYOUT, timeout=15))
    expect(error is None, f"it cannot go on: {error!r}")
