"""A seal gets `cancelled` for ever, though every put that had failed has been repeated with
success.

It takes a started put that is cancelled just as its batch is answered. About one cancel in a
thousand does that, so the program tries many steps.

Cause: `Convoy::Disband` in src/client/convoy.cpp gives all riders success if a batch has saved
their bundle. But only `Writing::PutBundle` clears their notes of earlier failures, after it has
been woken, and the cancel has ended it before that.

Rule: whoever marks a put as saved also clears its notes, as in `NoteOutcomes`.
"""

from pathlib import Path

from lab import Lab, expect, run


def test_cancel_beside_repeats_blocks_seal(lab: Lab, trigger: bool) -> None:
    program = lab.compile(Path(__file__).with_name("cancel_beside_repeats.cpp"))
    lab.up()
    refusal = run(program, "cancel" if trigger else "wait").must().out
    expect(not refusal, f"all puts have succeeded, and yet: {refusal!r}")
