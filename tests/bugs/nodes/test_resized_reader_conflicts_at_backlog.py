"""A job of readers with a new size starts beside its model, and gets `conflict` at the backlog.

The last job left a step for two ranks. The next has three, and its readers call before its model
has declared a step. A moment later the same call succeeds.

Cause: `CheckDealtTo` in src/core/steps/group_ranks.cpp knows only the sizes declared so far.

Rule: an error that the model's next declaration would end is a wait, and so `not_yet`.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled, open_bug


@open_bug("resized_reader_conflicts_at_backlog")
def test_resized_reader_conflicts_at_backlog(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    model = client.writer("s")
    model.put(0, filled(8), declaration(8, consumers={"g": 2}))
    if not trigger:
        model.put(1, filled(8), declaration(8, consumers={"g": 3}))
    error = error_of(client.reader("s", "g", 0, ranks=3, timeout=5).next)
    expect(error is None or isinstance(error, sluice.errors.RetryableError), error)
