"""If an ADIOS2 run ends without a step, its readers get its attributes (docs/adios2.md)."""

from lab import Lab, expect
from lab.adios import adios


def test_adios2_first_step_drops_attributes(lab: Lab, trigger: bool) -> None:
    lab.up()
    model = "write grid; put t 1 0 0; close; attribute seed 42; write s; close"
    assert adios(model, FirstStep=1 if trigger else 0) == []
    said = adios("read s; all seed; close", OpenTimeoutSecs=5)
    expect(said == ["42", "end"], f"the reader said {said}")
