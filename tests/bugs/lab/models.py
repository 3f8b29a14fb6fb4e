"""Small models, whose values name their step."""

from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np

import sluice
from lab.cluster import Cluster


def put(writer: sluice.Writer, *steps: int, plus: int = 0, **declared: Any) -> None:
    """Every element of the array "a" is the step's number, and `plus`."""
    declared.setdefault("consumers", {"archive": 1})
    layout = sluice.Declaration([sluice.Array("a", "float64", 4)], **declared)
    for step in steps:
        writer.put(step, {"a": np.full(4, float(step + plus))}, layout)


def hours(cluster: Cluster, steps: range, **options: Any) -> sluice.Writer:
    """Each step's values are its number."""
    layout = sluice.Declaration([sluice.Array("sst", "float32", (4,))], **options)
    writer = cluster.connect().writer("ocean")
    for step in steps:
        writer.put(step, {"sst": np.full(4, step, "float32")}, layout)
    return writer


def put_stream(
    cluster: Cluster, arrays: list[sluice.Array], steps: Iterable[Mapping[str, Any]]
) -> None:
    """Puts and closes the stream "s", whose steps wait for a subscriber."""
    with cluster.connect().writer("s") as model:
        for number, values in enumerate(steps):
            model.put(number, values, sluice.Declaration(arrays))
