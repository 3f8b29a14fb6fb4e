"""A Dataset's put brings its declared coordinates, also those of text."""

import xarray as xr

import sluice
from lab import Lab, error_of, expect

LAYOUT = sluice.Declaration(
    [
        sluice.Array("name", "text", (2, 4), dims=("station", "letters")),
        sluice.Array("level", "float64", 2, dims=("station",)),
    ],
    consumers={"maps": 1},
)


def test_text_coordinate_cannot_be_put(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    gauges = xr.Dataset({"level": ("station", [1.0, 2.0]), "name": ("station", ["Hoy", "Ayr"])})
    if trigger:
        gauges = gauges.set_coords("name")
    refusal = error_of(lambda: client.writer("s").put(0, gauges, LAYOUT))  # type: ignore[arg-type]
    expect(not refusal, refusal)
    assert client.reader("s", "maps").next()["name"][1].tobytes() == b"Ayr\0"
