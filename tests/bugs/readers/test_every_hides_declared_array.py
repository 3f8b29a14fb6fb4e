"""A subscriber is told that no step has had its array, although half of the steps had it.

Promise: readers get `no_such_array` at the end if steps came and none had any of the arrays
(docs/subscriptions.md), and otherwise `end_of_stream` (docs/model.md).
Trigger: the group also has `every=2`, and only the odd steps declare the array. The message sends
its user looking for a typo, when it is `every` that is out of step with the model.
"""

import numpy as np

import sluice
from lab import Lab, error_of, expect, open_bug
from sluice.errors import EndOfStreamError


@open_bug("every_hides_declared_array")
def test_every_hides_declared_array(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    client.subscribe("s", "maps", every=2 if trigger else 1, arrays=["ice"])
    writer = client.writer("s")
    for step in range(4):
        names = ["sst", "ice"] if step % 2 else ["sst"]
        arrays = [sluice.Array(name, "uint8", (8,)) for name in names]
        values = {name: np.ones(8, np.uint8) for name in names}
        writer.put(step, values, sluice.Declaration(arrays, consumers={"g": 1}))
    writer.close()

    reader = client.reader("s", "maps")
    while not (end := error_of(lambda: reader.next().release())):
        pass
    expect(
        isinstance(end, EndOfStreamError) or "no step has had" not in str(end),
        f"steps 1 and 3 have the array, and the reader gets {end!r}",
    )
