"""A misspelt exemption from `KeepBits` is refused before anything is rounded."""

import sluice
from lab import Lab, expect
from lab.adios import adios, throws


def test_misspelt_exemption_is_rounded(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    name = "Depth" if trigger else "depth"
    said = adios(
        "write s; begin; put depth 2 0 4321.125 17.001; end; close", KeepBits=f"7, {name}:0"
    )
    if trigger and throws(said, name):
        return
    assert said == []
    step: sluice.Step = client.reader("s", "adios2").next()
    depth = step["depth"][:].tolist()
    expect(depth == [4321.125, 17.001], f"the exempt array came as {depth}, and nothing was said")
