"""Other values in a fixed array get `conflict` unless the stream is rewound, and a closed stream
that was wholly released is unaffected by a reboot of all hosts.

One leg closes, and its step is read. All hosts reboot. The next leg gives the grid other values.
Its put should get `conflict`, as it does without the reboot. It succeeds, and the reader gets the
other grid in the same attempt, with no `rewound` and no `data_lost` to tell it that the grid that
it has kept is out of date. (A leg that omits the grid is refused, in words about "the rewind",
though there was none.)

Cause: `FixedAfter` (src/core/steps/fixed_arrays.cpp) takes any other epoch for a rewind, but an
epoch also has the era, which a salvage raises.

Rule: rules about rewinds compare attempts, not epochs; or a salvage that costs a stream nothing
moves `FixedArrays::epoch` on with it.
"""

import numpy as np

import sluice
from lab import Lab, error_of, expect

GRID = np.arange(4.0)
LAYOUT = sluice.Declaration([sluice.Array("grid", "float64", 4, fixed=True)], consumers={"maps": 1})


def test_reboot_lets_fixed_arrays_change(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect() as client:
        with client.writer("s") as writer:
            writer.put(0, {"grid": GRID}, LAYOUT)
        client.reader("s", "maps").next().release()
        client.subscribe("other", "maps")  # This waits until the ledger is on disk.
    if trigger:
        cluster.reboot()

    client = cluster.connect()
    refusal = error_of(lambda: client.writer("s").put(1, {"grid": GRID + 1}, LAYOUT))
    step = None if refusal else client.reader("s", "maps").next()
    expect(refusal, step and f"attempt {step.attempt} now has the grid {step['grid'][...]}")
