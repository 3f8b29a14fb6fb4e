"""An ADIOS2 `Get` of local values in the default mode leaves the memory unfilled, where BP5 fills
it at once.

Trigger: a reader gets a local value, such as each rank's count of particles, with `Get(variable,
vector)`, and uses it before `PerformGets`. BP5 and SST keep values in the metadata and return them
in any mode (both were tried), and ADIOS2's own tests of local values rely on that. With the plugin
the program computes with whatever the vector held, and is told nothing. If the vector has gone by
then, `EndStep` writes to freed memory.
Cause: `Engine` in bindings/adios2/engine.cpp. Only global values are returned at once, and local
ones are queued as arrays.
"""

from lab import Lab, expect, open_bug
from lab.adios import adios


@open_bug("adios2_local_values_arrive_late")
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
