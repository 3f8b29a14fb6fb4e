"""A thread that is cancelled inside a call finishes that call, and leaves its client sound."""

from pathlib import Path

from lab import Lab, expect, run


def test_cancelled_thread_hangs_client(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    model = lab.compile(Path(__file__).with_name("cancelled_thread.c"))
    ended = run(model, "cancel" if trigger else "wait")  # Its own alarm ends a hang.
    expect(ended.code == 0 and cluster.steps() == [0], f"the model ended so: {ended}")
