"""An ADIOS2 writer that fails inside a step and calls `Close` publishes that step, padded with
zeros.

Trigger: the program's error handler closes its engine, as a scope guard or Python's `with` block
does. Here it has put one of its two blocks. Readers get zeros for the other, and then a clean end
of the stream. The manual warns of it, but there is no setting against it.
Cause: bindings/adios2/step_writer.cpp. `Close` ends a step that was begun, and every array has the
fill 0.
"""

from lab import Lab, expect, open_bug
from lab.adios import adios


@open_bug("adios2_close_publishes_half_step")
def test_adios2_close_publishes_half_step(lab: Lab, trigger: bool) -> None:
    lab.up()
    first, second = "put t 4 0 1 2", "put t 4 2 3 4"
    rest = "" if trigger else f"{second}; end;"
    adios(f"write s; begin; {first}; {second}; end; begin; {first}; {rest} try close")

    said = adios("read s; all t", OpenTimeoutSecs=5)
    assert said[0] == "1 2 3 4"
    whole = said == ["1 2 3 4", "1 2 3 4", "end"]
    told = not said[1][0].isdigit() and said[1] != "end"
    expect(whole or (trigger and told), f"the reader said {said}")
