"""Steps that are set aside do not use up a group's `max_lag`.

With `max_lag=2`, the work fails for three steps, which `max_deliveries=1` sets aside. The next step
still waits for the workers.
"""

from lab import Lab, declaration, error_of, expect, filled

LAST = 3


def test_steps_set_aside_use_up_max_lag(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    client.subscribe("s", "plots", max_lag=2)
    worker = client.worker("s", "plots", max_deliveries=1, timeout=5)
    with client.writer("s") as writer:
        for step in range(LAST):
            writer.put(step, filled(100, step), declaration(100, consumers={}))
            taken = worker.next()
            if trigger:
                taken.unpin()
            else:
                taken.release()
        writer.put(LAST, filled(100, LAST), declaration(100, consumers={}))

    error = error_of(lambda: worker.next().release())
    expect(error is None, f"the only step that waited was skipped: {worker.skipped()}")
