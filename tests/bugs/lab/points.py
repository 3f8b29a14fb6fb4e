"""Gets with a file of points."""

import numpy as np

import sluice
from lab.cluster import Cluster
from lab.commands import Outcome
from lab.lab import Lab
from lab.models import put_stream

SHAPE = (3, 1100, 20)


def up_with_places(lab: Lab) -> Cluster:
    """Each element of the array "t" holds its own flat index."""
    cluster = lab.up()
    places = np.arange(np.prod(SHAPE), dtype="int32").reshape(SHAPE)
    put_stream(cluster, [sluice.Array("t", "int32", SHAPE)], [{"t": places}])
    return cluster


def get_points(cluster: Cluster, content: bytes) -> tuple[Outcome, list[tuple[int, ...]]]:
    """Also gives the places of the elements that came."""
    file = cluster.folder.parent / "stations.csv"
    file.write_bytes(content)
    got = cluster.sluice(
        "get", "s", 0, "--observe", "--array", "t", "--points", file, "-o", "-", quiet=True
    )
    print(content, got.code, got.err)
    return got, [
        tuple(map(int, np.unravel_index(each, SHAPE))) for each in np.frombuffer(got.out, "int32")
    ]


def profiles(*stations: tuple[int, int]) -> list[tuple[int, ...]]:
    return [(level, *station) for level in range(SHAPE[0]) for station in stations]
