"""A job of readers with a new size may start beside its model.

The last job left a step for two ranks. The next has three, and its readers call before its model
has declared a step. They wait for that, and then take over the backlog.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_resized_reader_conflicts_at_backlog(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    model = client.writer("s")
    model.put(0, filled(8), declaration(8, consumers={"g": 2}))
    if not trigger:
        model.put(1, filled(8), declaration(8, consumers={"g": 3}))
    reader, mistyped = (client.reader("s", "g", 0, ranks=ranks, timeout=0.5) for ranks in (3, 4))
    error = error_of(reader.next)
    expect(error is None or isinstance(error, sluice.errors.RetryableError), error)
    if not trigger:
        return
    while "job of 4" not in str(error := error_of(mistyped.next)):
        assert isinstance(error, sluice.errors.RetryableError)
    model.put(1, filled(8), declaration(8, consumers={"g": 3}))
    reader.timeout = mistyped.timeout = 30
    expect([reader.next().number for _ in range(2)] == [0, 1], "it did not take over the backlog")
    expect(isinstance(error_of(mistyped.next), sluice.errors.ConflictError), "a wrong size waits")
