"""Texts whose named axes are in another order than the declared ones are refused."""

import numpy as np
import xarray as xr

import sluice
from lab import Lab, error_of, expect

LAYOUT = sluice.Declaration(
    [
        sluice.Array("label", "text", (2, 2, 4), dims=("y", "x", "letters")),
        sluice.Array("number", "int64", (2, 2), dims=("y", "x")),
    ],
    consumers={"maps": 1},
)


def test_transposed_texts_are_accepted(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    table: list[list[str]] | list[list[int]]
    name, table = ("label", [["a", "b"], ["c", "d"]]) if trigger else ("number", [[1, 2], [3, 4]])  # type: ignore[list-item]
    transposed = xr.DataArray(np.array(table), dims=("x", "y"))
    writer = client.writer("s")
    refusal = error_of(lambda: writer.put(0, {name: transposed}, LAYOUT))
    got = None if refusal else client.reader("s", "maps").next()[name][0, 1, 0]
    expect(
        isinstance(refusal, sluice.errors.InvalidArgumentError),
        f"at y=0, x=1 it has {got!r}, and the data had {transposed.isel(y=0, x=1).item()!r}",
    )
