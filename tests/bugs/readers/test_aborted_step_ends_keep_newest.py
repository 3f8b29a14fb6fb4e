"""After a step with a higher number was aborted, a step with `keep_newest` is deleted the moment
that its put is acknowledged.

Trigger: a grid is published as step 1 by mistake, aborted, and published as step 0, which its
readers expect. The put succeeds, and no observer can ever read it. In a model, one aborted high
number ends `keep_newest` for every step below it.
Cause: src/core/steps/lifecycle.cpp (`IsKept`) asks `history.freed.End() <= step`, which counts
steps that were aborted before this one was even declared. subscriber_begins_past_aborted_step
trusts the same number.
"""

from lab import Lab, declaration, error_of, expect, filled, open_bug


@open_bug("aborted_step_ends_keep_newest")
def test_aborted_step_ends_keep_newest(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    grid = declaration(100, consumers={}, keep_newest=True)
    with client.writer("mesh") as writer:
        if trigger:
            writer.put(1, filled(100), grid)
            client.abort("mesh", 1)
        writer.put(0, filled(100), grid)
    error = error_of(lambda: client.observer("mesh", timeout=10).open(0)["a"][:])
    expect(error is None, f"the stream's only step is gone: {error}")
