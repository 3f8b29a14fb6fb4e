"""An ADIOS2 array that the user meant to exempt from `KeepBits` is rounded with no word, if its
name is misspelt.

Trigger: a slip in the XML, such as `7, Depth:0` for the variable `depth`. The lost bits cannot be
had back.
Cause: `ArrayFor` in bindings/adios2/precision.cpp looks each variable up among the names, and
nothing looks for names that no variable has. An ADIOS2 reader cannot even see that the array was
rounded.
"""

import sluice
from lab import Lab, expect, open_bug
from lab.adios import adios, throws


@open_bug("misspelt_exemption_is_rounded")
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
