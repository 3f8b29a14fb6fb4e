"""A subscription with `max_lag` cannot stall a model with steps that it has not opened.

An ensemble's members run one after another, each with a stream and a monitor that is down. The
analysis releases every step, and memory holds about six.
"""

from lab import MIB, Lab, declaration, error_of, expect, filled

SIZE = 12 * MIB


def test_monitors_of_finished_members_stop_the_next(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3, "--flash", 0).connect()
    for member in range(12):
        stream = f"member-{member}"
        if trigger:
            client.subscribe(stream, "monitor", max_lag=1)
        model, data = client.writer(stream), filled(SIZE, member)
        error = error_of(lambda: model.put(0, data, declaration(SIZE), timeout=15))  # noqa: B023
        expect(error is None, error)
        model.close()
        client.reader(stream, "g").next().release()
