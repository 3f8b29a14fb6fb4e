"""A Dataset brings its declared coordinates, and text works in each language.

A Dataset has stations' names as a coordinate, which is declared as text. Its put should bring them,
as it would numbers. It gets `invalid_argument`: "the coordinate 'name' is declared, but holds <U3
and no numbers: read it with decode_times=False". So a stage cannot put what `to_xarray` has given
it of a step with such labels.

Cause: `_numbers` (bindings/python/sluice/_coordinates.py) is older than text, and takes only the
kinds "biufc".

Rule: one place decides which of NumPy's types can be put. Here only dates and objects need the
hint.
"""

import xarray as xr

import sluice
from lab import Lab, error_of, expect, open_bug

LAYOUT = sluice.Declaration(
    [
        sluice.Array("name", "text", (2, 4), dims=("station", "letters")),
        sluice.Array("level", "float64", 2, dims=("station",)),
    ],
    consumers={"maps": 1},
)


@open_bug("text_coordinate_cannot_be_put")
def test_text_coordinate_cannot_be_put(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    gauges = xr.Dataset({"level": ("station", [1.0, 2.0]), "name": ("station", ["Hoy", "Ayr"])})
    if trigger:
        gauges = gauges.set_coords("name")
    refusal = error_of(lambda: client.writer("s").put(0, gauges, LAYOUT))  # type: ignore[arg-type]
    expect(not refusal, refusal)
    assert client.reader("s", "maps").next()["name"][1].tobytes() == b"Ayr\0"
