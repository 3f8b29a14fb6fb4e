"""After a restart on fewer ranks, an unfinished step that only a monitor holds stalls the model.

Trigger: rank 1 dies within a step, and the model goes on at the next step with one rank, which
needs no rewind. The old step is never skipped or freed, and counts towards the `queue_limit`. If
the monitor is down, or no group takes that step, nobody is told `incomplete` and can give it up.
"""

from lab import Lab, declaration, error_of, expect, filled


def test_step_of_vanished_rank_is_never_skipped(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    client.subscribe("s", "monitor", max_lag=1)
    options = {"consumers": {}, "queue_limit": 1, "fill_timeout": 1}
    old = [client.writer("s", rank) for rank in range(2)]
    old[0].put(0, filled(4), declaration(8, participants=2, **options))
    del old  # The model dies.

    ranks = 1 if trigger else 2
    layout = declaration(8, participants=ranks, **options)
    new = [client.writer("s", rank) for rank in range(ranks)]
    puts = [
        writer.start_put(1, filled(4), layout, start=(4 * rank,), timeout=20)
        for rank, writer in enumerate(new)
    ]
    error = error_of(puts[0].wait)
    expect(error is None, f"a monitor with no open step stalls the model: {error}")
