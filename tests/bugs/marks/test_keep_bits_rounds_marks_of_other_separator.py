"""`KeepBits` spares a variable's mark, whatever separator its attribute has."""

from lab import Lab, expect
from lab.adios import adios, throws


def test_keep_bits_rounds_marks_of_other_separator(lab: Lab, trigger: bool) -> None:
    lab.up()
    mark = "t::_FillValue" if trigger else "t/_FillValue"
    wrote = adios(f"write s; mark {mark} 1e20; begin; put t 2 0 1 1e20; end; close", KeepBits=8)
    if trigger and throws(wrote, "_FillValue"):
        return
    assert wrote == []
    said = adios("read s; all t; close")
    expect(said == ["1 1e+20", "end"], f"the values 1 and 1e20 read as {said}")
