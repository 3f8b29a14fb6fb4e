"""A subscriber gets `no_such_array` only if no step had any of its arrays (subscriptions.md).

For a group that has subscribed before the import, ImportSubscriptions drops the export's
`arrays_seen`. If the steps that are left lack its arrays, a right program then ends with an error.
"""

import numpy as np

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_early_subscriber_forgets_its_arrays(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    client.subscribe("s", "rare", arrays=["b"])
    with client.writer("s") as model:
        model.put(0, {"b": np.float64(1)}, sluice.Declaration([sluice.Array("b", "float64")]))
        model.put(1, filled(1), declaration(1))
    client.reader("s", "rare").next().release()
    cluster.sluice("export", "--to", "saved").must()

    cluster = lab.up(name="next")
    client = cluster.connect()
    if trigger:
        client.subscribe("s", "rare", arrays=["b"])
    cluster.sluice("import", "--from", "saved").must()
    error = error_of(client.reader("s", "rare").next)
    expect(isinstance(error, sluice.errors.EndOfStreamError), error)
