"""A flipped bit in an archive's grid, or in a chunk's header, gives an error and no values."""

from pathlib import Path

import numpy as np
import pytest
import xarray

import sluice
from lab import Lab, error_of, expect

ELEMENT_SIZE = 3  # Its place in Blosc's header.


@pytest.mark.parametrize(("chunk", "place"), [("depth/0", -20), ("u/0.0", ELEMENT_SIZE)])
def test_rotten_archive_gives_wrong_values(lab: Lab, trigger: bool, chunk: str, place: int) -> None:
    cluster = lab.up("--nodes", 3)
    depth, u = np.random.default_rng(0).random((2, 40))
    arrays = [
        sluice.Array("depth", "float64", 40, dims="x", fixed=True),
        sluice.Array("u", "float64", 40, dims="x"),
    ]
    with cluster.connect().writer("s") as writer:
        for step in range(3):
            declaration = sluice.Declaration(arrays, consumers={"archive": 1})
            writer.put(step, {"depth": depth, "u": u}, declaration)
    cluster.sluice("archive", "s", "--to", "out").must()

    if trigger:
        rotten = bytearray(Path("out", chunk).read_bytes())
        rotten[place] ^= 0x10
        Path("out", chunk).write_bytes(rotten)

    got: list[xarray.Dataset] = []
    error = error_of(lambda: got.append(xarray.open_dataset("out", engine="sluice").load()))
    is_right = error is not None or ((got[0]["depth"] == depth) & (got[0]["u"] == u)).all()
    converted = cluster.sluice("convert", "out", "--to", "out.nc")
    expect(is_right, f"wrong values and no error, and `convert` exits with {converted.code}")
