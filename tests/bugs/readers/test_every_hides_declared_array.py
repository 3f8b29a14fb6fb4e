"""A subscriber is told that no step has had its array, although half of the steps had it.

Promise: readers get `no_such_array` at the end if steps came and none had any of the arrays
(docs/subscriptions.md), and otherwise `end_of_stream` (docs/model.md).
Trigger: the group also has `every=2`, and only the odd steps declare the array. The message sends
its user looking for a typo, when it is `every` that is out of step with the model.
"""

import numpy as np

import sluice
from lab import Lab, error_of, expect
from sluice.errors import EndOfStreamError, NoSuchArrayError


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
        isinstance(end, EndOfStreamError),
        f"steps 1 and 3 have the array, and the reader gets {end!r}",
    )


def test_a_group_that_subscribes_just_before_the_close(lab: Lab, trigger: bool) -> None:
    """In the control, its array is mistyped."""
    client = lab.up("--nodes", 3).connect()
    writer = client.writer("s")
    for step, name in enumerate(["ice", "sst"]):
        if step == 1:
            client.reader("s", "g").next().release()
            client.subscribe("s", "maps", arrays=["ice" if trigger else "icy"])
        layout = sluice.Declaration([sluice.Array(name, "uint8", (8,))], consumers={"g": 1})
        writer.put(step, {name: np.ones(8, np.uint8)}, layout)
    writer.close()
    end = error_of(client.reader("s", "maps").next)
    expect(isinstance(end, EndOfStreamError if trigger else NoSuchArrayError), end)
