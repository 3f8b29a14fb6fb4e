"""After a refused start, a Fortran request's `wait` gives that refusal."""

from pathlib import Path

from lab import Lab, expect, run


def test_fortran_wait_confirms_refused_put(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    model = lab.compile(Path(__file__).with_name("refused_start.f90"))
    saved = [int(step) for step in run(model, "share" if trigger else "bytes").must().text.split()]
    assert saved == [0, 1] or (trigger and saved == [0])
    held = cluster.steps()
    expect(saved == held, f"wait confirmed the steps {saved}, and the cluster has {held}")
