"""A `Get` of local values fills its memory at once, as with BP5."""

from lab import Lab, expect
from lab.adios import adios


def test_adios2_local_values_arrive_late(lab: Lab, trigger: bool) -> None:
    lab.up()
    write = "write s; begin; @0 local-value n 7; @1 local-value n 9; end; close"
    use = "first; last; end" if trigger else "end; first; last"
    read = f"read s; begin; get-later n; {use}; close"

    assert adios(write, 2, "BP5") == []
    assert adios(read, 1, "BP5") == ["7", "9"]
    assert adios(write, 2) == []
    said = adios(read)
    expect(said == ["7", "9"], f"BP5 gives 7 and 9, and the plugin leaves {said}")
