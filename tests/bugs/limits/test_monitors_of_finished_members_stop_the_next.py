"""A subscription with `max_lag` cannot stall a model with steps that it has not opened.

An ensemble's members run one after another, each with a stream and a monitor that is down. The
analysis releases every step, and memory holds about six. Right: every member runs. Got: each
finished member's last step is kept for its monitor, and a later member gets `backpressure` for
good. A shared quota fills in the same way. 0.6.0 fails too.

Cause: core/steps/skips.cpp, SkipInAnyStream, spares one step of each stream, since its window has a
place for that. A closed stream has no window.

Rule: a step that only lags is spared only while its stream has been granted the room for it.
"""

from lab import MIB, Lab, declaration, error_of, expect, filled, open_bug

SIZE = 12 * MIB


@open_bug("monitors_of_finished_members_stop_the_next")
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
