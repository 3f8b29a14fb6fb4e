"""A step whose put has timed out, and which its model skips, holds up the stream's later steps.

Trigger: no flash, and a backlog leaves too little for one large step. Small ones would fit.
Cause: `UpdateLine` offers room only to a stream's first step that has none, and nothing takes a
step out of line when no put waits for it any more.
"""

from functools import partial

from lab import MIB, Lab, declaration, error_of, expect, filled, open_bug, refusal_of


@open_bug("skipped_step_stays_in_line")
def test_skipped_step_stays_in_line(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 8)
    client = cluster.connect()
    client.writer("backlog").put(0, filled(100 * MIB), declaration(100 * MIB))
    model = client.writer("s")
    assert refusal_of(partial(model.put, 0, filled(100 * MIB), declaration(100 * MIB), timeout=1))
    if not trigger:
        cluster.sluice("abort", "s", 0).must()
    error = error_of(partial(model.put, 1, filled(MIB), declaration(MIB), timeout=10))
    expect(error is None, error)
