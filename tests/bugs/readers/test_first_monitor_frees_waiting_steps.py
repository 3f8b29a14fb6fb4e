"""A monitor that subscribes before the analysis frees no step that waits for that."""

from lab import Lab, declaration, error_of, expect, filled


def test_first_monitor_frees_waiting_steps(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    with client.writer("s") as model:
        for number in range(6):
            model.put(number, filled(8), declaration(8, consumers={}))
    if trigger:
        error_of(lambda: client.subscribe("s", "monitor", max_lag=1))  # It may be refused.
    client.subscribe("s", "analysis", from_oldest=True)
    read = []
    for step in client.reader("s", "analysis"):
        read.append(step.number)
        step.release()
    expect(read == list(range(6)), f"of six steps that nobody had read, the analysis got {read}")
