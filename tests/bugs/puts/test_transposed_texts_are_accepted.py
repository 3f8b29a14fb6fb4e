"""A piece with a declared axis name at another place is refused.

An `xarray.DataArray` of texts with the axes (x, y) is put into an array that is declared with (y,
x, letters). It should get `invalid_argument`, "transpose them", as the same table of numbers does.
It is accepted, and readers get each text at the mirrored place: "b" where "c" belongs.

Cause: `ViewOf` (bindings/python/native/pieces.cpp) returns as soon as it has turned texts into
letters, before it sets `piece.dims`.

Rule: the checks of a piece come before its conversion, or are made for every kind of piece. Here
the names of its axes get one more, without a name, for the letters.
"""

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
