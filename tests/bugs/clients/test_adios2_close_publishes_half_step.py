"""An ADIOS2 writer that fails inside a step, and calls `Close`, publishes no zeros."""

from lab import Lab, expect
from lab.adios import adios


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
