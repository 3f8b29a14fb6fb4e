"""A rank that has closed is reported, although its step waits behind a queue limit."""

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_queue_limit_hides_dead_rank(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    layout = declaration(
        8, consumers={"quick": 1, "slow": 1}, fill_timeout=2, queue_limit=1 if trigger else 2
    )
    with client.writer("s") as model:
        model.put(0, filled(8), layout)
        if trigger:
            assert error_of(lambda: model.put(1, filled(8), layout, timeout=2))
        else:
            client.declare("s", 1, layout)
    reader = client.reader("s", "quick", timeout=12)
    reader.next().release()

    error = error_of(reader.next)
    expect(
        isinstance(error, sluice.errors.IncompleteError),
        f"six fill timeouts after the rank has closed, the reader got {error!r}",
    )
