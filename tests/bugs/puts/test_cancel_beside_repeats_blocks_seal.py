"""A seal succeeds once every failed put has been repeated, even if a call beside those was
cancelled.
"""

from pathlib import Path

from lab import Lab, expect, run


def test_cancel_beside_repeats_blocks_seal(lab: Lab, trigger: bool) -> None:
    program = lab.compile(Path(__file__).with_name("cancel_beside_repeats.cpp"))
    lab.up()
    refusal = run(program, "cancel" if trigger else "wait").must().out
    expect(not refusal, f"all puts have succeeded, and yet: {refusal!r}")
