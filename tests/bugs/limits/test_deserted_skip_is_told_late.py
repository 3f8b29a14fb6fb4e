"""Each step lists those that were skipped before it, even after a restart.

A monitor with `max_lag` dies with steps 0 and 1 open, and a put takes the room of step 0. The
restarted monitor gets step 1, which lists step 0.
"""

from lab import MIB, Lab, declaration, error_of, expect, filled

SIZE = 35 * MIB


def test_deserted_skip_is_told_late(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 6, "--flash", 0).connect()
    client.subscribe("s", "monitor", max_lag=2)
    layout, model = declaration(SIZE, consumers={}), client.writer("s")
    for number in range(2):
        model.put(number, filled(SIZE, number), layout)
    opens = "[reader.open(0), reader.open(1)]" if trigger else "[reader.open(0)]"
    assert lab.rank(f"reader = client.reader('s', 'monitor'); steps = {opens}; print()").wait() == 0
    error_of(lambda: model.put(2, filled(2 * SIZE), declaration(2 * SIZE, consumers={}), timeout=5))
    step = client.reader("s", "monitor").next()
    skipped = [number for some in step.skipped for number in some]
    expect(skipped == list(range(step.number)), f"step {step.number} lists only {skipped}")
