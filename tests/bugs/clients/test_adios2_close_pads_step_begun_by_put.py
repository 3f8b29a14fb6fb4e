"""`Close` refuses new holes also in a program that appends without `BeginStep`."""

from lab import Lab, expect
from lab.adios import adios


def test_adios2_close_pads_step_begun_by_put(lab: Lab, trigger: bool) -> None:
    lab.up()
    first, second = "put t 4 0 1 2", "put t 4 2 3 4"
    adios(
        f"write s; {first}; {second}; close; "
        f"append s; {'' if trigger else 'begin;'} {first}; try close"
    )
    said = adios("read s; all t", OpenTimeoutSecs=5)
    assert said[0] == "1 2 3 4"
    expect("1 2 0 0" not in said, f"the reader said {said}")
