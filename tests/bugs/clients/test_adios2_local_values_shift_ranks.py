"""If a rank skips an ADIOS2 local value, readers find the later ranks' values at other ranks'
places.

Trigger: a rank has nothing to report in a step, such as one that holds only land, and does not put
its local value. docs/adios2.md says that variables may differ by rank and by step. BP5 and SST
(both were tried) show such a value as an array with a place for every rank. The plugin closes the
gaps, so a reader takes rank 2's value for rank 1's, and reads past the end for the last rank.
Nothing is thrown.
Cause: `Send` in bindings/adios2/step_writer.cpp. Local values are laid end to end, as the blocks of
a local array are.
"""

from lab import Lab, expect, open_bug
from lab.adios import adios


@open_bug("adios2_local_values_shift_ranks")
def test_adios2_local_values_shift_ranks(lab: Lab, trigger: bool) -> None:
    lab.up()
    middle = "" if trigger else "@1 local-value n 11;"
    write = f"write s; begin; @0 local-value n 10; {middle} @2 local-value n 12; end; close"
    read = "read s; all n; close"

    assert adios(write, 3, "BP5") == []
    in_file = adios(read, 1, "BP5")[0].split()
    assert in_file[::2] == ["10", "12"]
    if adios(write, 3) == [] or not trigger:  # A refusal is right too.
        by_rank = adios(read)[0].split()
        expect(by_rank[::2] == ["10", "12"], f"BP5 gives {in_file}, and the plugin {by_rank}")
