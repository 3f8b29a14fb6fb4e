"""A monitor loses a finished stream's last step only if that lets a put go on.

The step has 8 bytes. Another stream's put lacks 10 MiB, and fails as it would have. In 0.6.0 the
monitor, which is at work on the step before, then gets the run's final state.

Cause: `SkipInAnyStream` in src/core/steps/skips.cpp takes the last step of every unwritten stream,
one after another, whenever any step waits for room, and never asks whether that is enough.

Rule: a stream's last step gives way only if all such steps together hold what the put lacks.
"""

from lab import MIB, Lab, declaration, error_of, expect, filled, open_bug
from sluice.errors import BackpressureError


@open_bug("last_step_is_skipped_in_vain")
def test_last_step_is_skipped_in_vain(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3, "--flash", 0).connect()
    client.subscribe("s", "monitor", max_lag=1)
    monitor = client.reader("s", "monitor")
    with client.writer("s") as model:
        model.put(0, filled(8), declaration(8, consumers={}))
        first = monitor.next()
        model.put(1, filled(8), declaration(8, consumers={}))
    other, data, layout = client.writer("other"), filled(8 * MIB), declaration(8 * MIB)
    for number in range(100 if trigger else 1):
        error = error_of(lambda: other.put(number, data, layout, timeout=1))  # noqa: B023
        if isinstance(error, BackpressureError):
            break
    first.release()
    error = error_of(monitor.next)
    expect(error is None, f"the last step was skipped: {error!r}")
