"""An array with `_Unsigned = "false"` is averaged as the signed numbers that it holds."""

import numpy as np

import sluice
from lab import Lab, expect
from lab.archives import put_and_archive


def test_signed_bytes_get_unsigned_mean(lab: Lab, trigger: bool) -> None:
    kind = "uint8" if trigger else "int8"
    anomaly = sluice.Array("anomaly", kind, 2, attrs={"_Unsigned": "false"} if trigger else {})

    store = put_and_archive(
        lab.up(),
        [([anomaly], {"anomaly": np.array([each, each], np.int8).view(kind)}) for each in (-2, 4)],
        "--mean",
        2,
        "--min",
        2,
    )
    if store is None:
        assert trigger
        return
    found = float(store["anomaly"][0, 0]), float(store["anomaly_min"][0, 0])
    expect(found == (1, -2), f"the mean and minimum of -2 and 4 are {found}")
