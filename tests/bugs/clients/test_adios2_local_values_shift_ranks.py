"""A local value stays at its rank's place, also if another rank skips it."""

from lab import Lab, expect
from lab.adios import adios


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
