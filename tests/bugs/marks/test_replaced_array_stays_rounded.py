"""In C and Fortran, an array that replaces a rounded one keeps all its bits."""

from pathlib import Path

from lab import Lab, expect, run


def test_replaced_array_stays_rounded(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    program = lab.compile(Path(__file__).with_name("replaced_array.f90"))
    ran = run(program, *(["rounded first"] if trigger else []))
    if trigger and ran.code == 3:
        return
    ran.must()
    temp = client.reader("s", "g").open(1)["temp"][:].tolist()
    expect(temp == [293.15, 17.001], f"the step that asked for no rounding has {temp}")
