"""The holes of a convertible bfloat16 array read as its variable's `fill`."""

import sluice
from lab import Lab, expect


def test_bfloat16_holes_differ_from_fill(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    attrs = {"_FillValue": 1e20} if trigger else {}
    array = sluice.Array("t", "bfloat16", 2, fill=1e20, convertible=True, attrs=attrs)
    with client.writer("s") as writer:
        writer.put(0, {"t": [1.0]}, sluice.Declaration([array], consumers={"g": 1}))
    variable = client.reader("s", "g").next()["t"]
    expect(variable[1] == variable.fill, f"a hole is {variable[1]}, and `fill` {variable.fill}")
