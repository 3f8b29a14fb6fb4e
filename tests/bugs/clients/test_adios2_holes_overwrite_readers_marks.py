"""An ADIOS2 reader that fills its memory with a mark before a get finds zeros there, and takes land
for data.

Trigger: a model whose land tiles have no rank, and an analysis that presets its array to NaN or -1.
Under BP5 (the control) what nobody put keeps the mark. With only the engine changed it reads as 0,
with no error, and enters every mean.
Cause: the plugin declares every array with a fill value of 0, and a get writes that into the holes
(`AroundHoles` in bindings/adios2/step_reader.cpp).
"""

from lab import Lab, expect, open_bug
from lab.adios import adios


@open_bug("adios2_holes_overwrite_readers_marks")
def test_adios2_holes_overwrite_readers_marks(lab: Lab, trigger: bool) -> None:
    lab.up()
    engine = "Plugin" if trigger else "BP5"
    assert adios("write s; begin; put t 4 1 7 8; end; close", engine=engine) == []
    said = adios("read s; all t; close", engine=engine)  # It presets its memory to -1.
    expect(said == ["-1 7 8 -1", "end"], f"two values with land on both sides read as {said}")
