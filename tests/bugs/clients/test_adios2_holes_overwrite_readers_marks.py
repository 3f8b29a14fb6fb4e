"""What nobody put leaves an ADIOS2 reader's memory alone, as under BP5, which is the control."""

from lab import Lab, expect
from lab.adios import adios


def test_adios2_holes_overwrite_readers_marks(lab: Lab, trigger: bool) -> None:
    lab.up()
    engine = "Plugin" if trigger else "BP5"
    assert adios("write s; begin; put t 4 1 7 8; end; close", engine=engine) == []
    said = adios("read s; all t; close", engine=engine)  # It presets its memory to -1.
    expect(said == ["-1 7 8 -1", "end"], f"two values with land on both sides read as {said}")
