"""A monitor with a dead rank takes all of a closed stream's room, and stalls the model's next run.

Trigger: one rank of a group with a large `max_lag` has died. The model closes its stream, the live
rank reads what was waiting, and the model's next segment opens the stream again. Those steps can no
longer be skipped, although no rank has one open. Under a quota the model then waits for ever, and
with none its steps take the reserve for a lost host.
"""

from lab import MIB, Lab, declaration, error_of, expect, filled

SIZE = MIB


def test_monitor_begins_whole_backlog_of_closed_stream(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    client.set_quota("s", memory=16 * MIB)
    client.subscribe("s", "monitor", ranks=2, max_lag=100)
    model, analysis = client.writer("s"), client.reader("s", "g")
    for step in range(30):
        model.put(step, filled(SIZE, step), declaration(SIZE))
        analysis.release(step)
    model.close() if trigger else model.detach()
    live_rank = client.reader("s", "monitor", 0, timeout=2)
    while not error_of(lambda: live_rank.next().release()):
        pass
    model = client.writer("s")
    error = error_of(lambda: model.put(30, filled(SIZE), declaration(SIZE), timeout=15))
    expect(error is None, f"a monitor with no open step stalls the model: {error}")
