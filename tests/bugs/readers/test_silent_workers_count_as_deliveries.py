"""A step is handed to each worker that fell silent long ago, so its first real `delivery` is 7.

Trigger: idle workers are suspended, or their host vanishes, while the others are busy. The manual
says that `delivery` may include a worker that died "just before", and advises releasing a step
unread once `delivery` passes a limit. A program that does so discards steps that nobody ever had.
"""

import signal
import time

from lab import Lab, declaration, error_of, expect, filled

IDLE_WORKER = """
    worker = client.worker("s", "g", timeout=None)
    print("joined")
    worker.next()
"""


def test_silent_workers_count_as_deliveries(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    model = client.writer("s")
    idle = [lab.rank(IDLE_WORKER) for _ in range(6)]
    error_of(client.worker("s", "g", timeout=1).next)  # By now they all wait.
    for process in idle:
        process.send_signal(signal.SIGSTOP if trigger else signal.SIGKILL)
    time.sleep(10)  # Over three times their lease.
    model.put(0, filled(8), declaration(8))
    time.sleep(5)  # The live worker is busy.
    delivery = client.worker("s", "g").next().delivery
    expect(delivery <= 2, f"no program has had the step, and its delivery is {delivery}")
