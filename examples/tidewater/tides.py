"""What the analysis computes. It knows nothing about staging."""

from collections.abc import Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

Field = NDArray[np.float64]

FIELDS = ("depth", "eta", "u", "v")


def summarize(steps: Iterable[Mapping[str, Field]]) -> dict[str, Field]:
    """Reduces a series of steps, cell by cell, holding only one at a time."""
    high, low = np.array(-np.inf), np.array(np.inf)
    peak, total, depth = np.zeros(()), np.zeros(()), np.zeros(())
    count = 0
    for step in steps:
        high, low = np.maximum(high, step["eta"]), np.minimum(low, step["eta"])
        peak = np.maximum(peak, np.sqrt(step["u"] ** 2 + step["v"] ** 2))
        total = total + step["eta"]
        depth = step["depth"]
        count += 1
    return {"depth": depth, "range": high - low, "peak_speed": peak, "mean_level": total / count}
