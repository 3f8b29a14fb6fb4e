"""A reader whose steps are released through another handle sends every step that it ever opened
with each `Next`, so it slows without end.

Trigger: a dispatcher learns of each step by `Next`, and the task that does the work releases it by
number through its own reader, or with `sluice release`. Steps that are aborted after their open, or
that a worker drops and another finishes, count in the same way.
"""

import time

from lab import Lab, declaration, expect, filled


def test_reader_remembers_freed_steps(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    writer, dispatcher = client.writer("s"), client.reader("s", "g")
    task = client.reader("s", "g") if trigger else dispatcher
    values, layout, costs = filled(10), declaration(10), []
    for number in range(8000):
        writer.put(number, values, layout)
        began = time.thread_time()
        step = dispatcher.next()
        costs.append(time.thread_time() - began)
        task.release(step.number)
    early, late = (sorted(some)[100] * 1e6 for some in (costs[:200], costs[-200:]))
    print(early, late)
    expect(
        late < 3 * early,
        f"a Next took {early:.0f} us of the reader's processor at first, and "
        f"{late:.0f} us at step 8,000",
    )
