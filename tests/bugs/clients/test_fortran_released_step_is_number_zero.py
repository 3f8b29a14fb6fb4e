"""After `step%release`, Fortran's `step%number()` gives 0, which passes for a real step.

Trigger: a loop logs or saves its progress after the release. That is right in C, C++ and Python.
Fortran's release frees the handle, as the manual says, but unlike every other call this one cannot
report that.
Variants: after a `next` that failed, or after `free`, `reader%release(step%number(), status)` names
step 0.
Cause: bindings/fortran/handles.f90.in and `sluice_step_number` in bindings/c/reading.cpp. A null
handle has the number 0.
"""

from pathlib import Path

from lab import Lab, expect, open_bug, run


@open_bug("fortran_released_step_is_number_zero")
def test_fortran_released_step_is_number_zero(lab: Lab, trigger: bool) -> None:
    lab.up().put(7, b"seven")
    reader = lab.compile(Path(__file__).with_name("number_after_release.f90"))
    said = int(run(reader, "after" if trigger else "before").must().text)
    expect(said == 7 or (trigger and said < 0), f"step 7 says that it is step {said}")
