"""What the analysis computes. It knows nothing about staging."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

Field = NDArray[np.float64]
Sums = dict[str, Field]

FIELDS = ("depth", "eta", "u", "v")


def add(sums: Sums | None, step: Mapping[str, Field]) -> Sums:
    """Takes one more step into account, cell by cell."""
    eta, speed = step["eta"], np.sqrt(step["u"] ** 2 + step["v"] ** 2)
    if sums is None:
        sums = {
            "high": eta,
            "low": eta,
            "peak": speed,
            "total": np.zeros(()),
            "count": np.zeros(()),
        }
    return {
        "depth": step["depth"],
        "high": np.maximum(sums["high"], eta),
        "low": np.minimum(sums["low"], eta),
        "peak": np.maximum(sums["peak"], speed),
        "total": sums["total"] + eta,
        "count": sums["count"] + 1,
    }


def summarize(sums: Sums) -> dict[str, Field]:
    return {
        "depth": sums["depth"],
        "range": sums["high"] - sums["low"],
        "peak_speed": sums["peak"],
        "mean_level": sums["total"] / sums["count"],
    }
