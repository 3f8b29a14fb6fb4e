"""ADIOS2's `KeepBits` rounds the land value if its attribute has another separator than "/", so
land reads as data.

Trigger: a writer that defines `t::_FillValue`, as `DefineAttribute`'s separator allows, and
`KeepBits`. The reader gets the attribute as 1e20, and land as another number. Variant: steps from
before the attribute is defined.
Cause: `ArrayFor` in bindings/adios2/precision.cpp looks only for NAME/_FillValue and
NAME/missing_value.
"""

from lab import Lab, expect, open_bug
from lab.adios import adios, throws


@open_bug("keep_bits_rounds_marks_of_other_separator")
def test_keep_bits_rounds_marks_of_other_separator(lab: Lab, trigger: bool) -> None:
    lab.up()
    mark = "t::_FillValue" if trigger else "t/_FillValue"
    wrote = adios(f"write s; mark {mark} 1e20; begin; put t 2 0 1 1e20; end; close", KeepBits=8)
    if trigger and throws(wrote, "_FillValue"):
        return
    assert wrote == []
    said = adios("read s; all t; close")
    expect(said == ["1 1e+20", "end"], f"the values 1 and 1e20 read as {said}")
