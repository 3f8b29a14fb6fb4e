"""A model's ranks cannot open their writers, as steps that a monitor may skip fill the ledger.

Trigger: a monitor with a large `max_lag` has stopped, and the ledger cannot borrow, as with
`--ledger-memory`. A model of 4,096 ranks then starts. Its last ranks get `backpressure` at every
try, so no step of it can ever be finished.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_monitor_backlog_refuses_writers(lab: Lab, trigger: bool) -> None:
    client = lab.up("--ledger-memory", "6MiB").connect()
    client.subscribe("log", "monitor", max_lag=100_000 if trigger else 1)
    log, values, layout = client.writer("log"), filled(8), declaration(8, consumers={})
    for step in range(1500):
        log.put(step, values, layout)
    ranks: list[sluice.Writer] = []
    error = error_of(lambda: ranks.extend(client.writer("s", n, timeout=15) for n in range(4096)))
    expect(error is None, f"rank {len(ranks)} cannot open: {error}")
