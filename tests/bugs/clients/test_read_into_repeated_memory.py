"""A read refuses memory whose rows are all the same row, as that of an expanded tensor."""

import numpy as np

import sluice
from lab import Lab, error_of, expect
from lab.models import put_stream


def test_read_into_repeated_memory(lab: Lab, trigger: bool) -> None:
    cluster, values = lab.up(), np.arange(6.0).reshape(2, 3)
    put_stream(cluster, [sluice.Array("a", "float64", (2, 3))], [{"a": values}])
    out = np.lib.stride_tricks.as_strided(np.zeros(6), (2, 3), (0 if trigger else 24, 8))
    error = error_of(lambda: cluster.connect().observer("s").open(0)["a"].read(out=out))
    is_refused = trigger and isinstance(error, sluice.errors.InvalidArgumentError)
    expect(is_refused or (out == values).all(), f"the read gave {out.tolist()}")
