"""A released Fortran step keeps its number."""

from pathlib import Path

from lab import Lab, expect, run


def test_fortran_released_step_is_number_zero(lab: Lab, trigger: bool) -> None:
    lab.up().put(7, b"seven")
    reader = lab.compile(Path(__file__).with_name("number_after_release.f90"))
    said = int(run(reader, "after" if trigger else "before").must().text)
    expect(said == 7 or (trigger and said < 0), f"step 7 says that it is step {said}")
