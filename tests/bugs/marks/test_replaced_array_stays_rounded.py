"""In Fortran and C, an array that replaces a rounded one is rounded too, although it does not ask
for that.

Trigger: no fault. A model uses one declaration for its output and its restart steps, and calls
`set_array` again without `keep_bits`. docs/fortran.md says that this "replaces" the array, and
include/sluice/sluice.h that only its attributes and whether it is shared are kept.
Cause: `sluice_declaration_set_array` in bindings/c/writing.cpp also carries `convertible` and
`keep_bits` over. That is on purpose (tests/bindings/fortran/precision.f90 expects it), but no
document says so, and it loses bits silently.
"""

from pathlib import Path

from lab import Lab, expect, open_bug, run


@open_bug("replaced_array_stays_rounded")
def test_replaced_array_stays_rounded(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    program = lab.compile(Path(__file__).with_name("replaced_array.f90"))
    ran = run(program, *(["rounded first"] if trigger else []))
    if trigger and ran.code == 3:
        return
    ran.must()
    temp = client.reader("s", "g").open(1)["temp"][:].tolist()
    expect(temp == [293.15, 17.001], f"the step that asked for no rounding has {temp}")
