"""Once one rank of a monitor is retired, the monitor skips nothing, and it stalls the model.

Trigger: a group with `max_lag` has two ranks or more. One dies and the operator retires it, which
is the remedy that the manual gives for a dead consumer. The other is then slow, or stops too.
"""

from lab import MIB, Lab, declaration, expect, filled
from sluice import errors


def test_retired_rank_ends_skipping(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    client.subscribe("s", "monitor", ranks=2, max_lag=1)
    writer, analysis = client.writer("s"), client.reader("s", "g")
    if trigger:
        client.retire("s", "monitor", 1)
    for step in range(60):
        try:
            writer.put(step, filled(8 * MIB, step), declaration(8 * MIB), timeout=10)
        except errors.BackpressureError as error:
            expect(False, f"a monitor with max_lag=1 and no open step stalls the model: {error}")
        analysis.release(step)
    (monitor,) = client.status().streams[0].subscriptions
    expect(monitor.held_steps <= 1, f"{monitor.held_steps} steps wait for a group with max_lag=1")
