"""After a Fortran `start_put` was refused, `request%wait` says that the put is saved.

Trigger: a model looks only at the status of `wait`, of which docs/early-puts.md says that it tells
a saved put. That is enough in C and C++, and for most mistakes in Fortran, such as a wrong name or
box. A few are reported only by `start_put`, such as a real number as `buffer`, or a `start` of 0.
`wait_copied`, `wait` and `close` then all succeed, and readers never learn of the step.
Cause: bindings/fortran/handles.f90.in. A refused start leaves the request with its last call's
outcome.
"""

from pathlib import Path

from lab import Lab, expect, open_bug, run


@open_bug("fortran_wait_confirms_refused_put")
def test_fortran_wait_confirms_refused_put(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    model = lab.compile(Path(__file__).with_name("refused_start.f90"))
    saved = [int(step) for step in run(model, "share" if trigger else "bytes").must().text.split()]
    assert saved == [0, 1] or (trigger and saved == [0])
    held = cluster.steps()
    expect(saved == held, f"wait confirmed the steps {saved}, and the cluster has {held}")
