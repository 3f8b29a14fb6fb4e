"""Texts that gfortran describes ambiguously."""

from pathlib import Path

from lab import Lab, expect, run


def test_fortran_forwarded_texts_dropped(lab: Lab) -> None:
    """Texts whose number is unknown are refused, and not taken for none."""
    said = run(lab.compile(Path(__file__).with_name("forwarded_texts.f90"))).must().text.strip()
    expect(said == "refused", f"texts of assumed size were {said}")
