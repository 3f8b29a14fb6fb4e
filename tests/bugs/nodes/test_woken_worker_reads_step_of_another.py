"""A worker that was suspended inside `next` cannot read a step that another has taken and freed."""

import os
import signal
import time

import numpy as np

import sluice
from lab import Lab, expect

WORKER = """
worker = client.worker(STREAM, "w")
first = worker.next()
first["x"][:]
first.release()
print("waiting")
step = worker.next()
if not TRIGGER:
    print("taken")
    sys.stdin.readline()
try:
    step["x"][:]
    print("read")
except sluice.SluiceError as error:
    print(type(error).__name__)
"""


def answer_to_woken_worker(lab: Lab, client: sluice.Client, stream: str, trigger: bool) -> str:
    layout = sluice.Declaration([sluice.Array("x", "float64", 1000)], consumers={"w": 1})
    writer = client.writer(stream)
    writer.put(0, {"x": np.zeros(1000)}, layout)
    sleeper = lab.rank(f"STREAM, TRIGGER = {stream!r}, {trigger}" + WORKER)
    if trigger:
        time.sleep(0.5)  # Nothing shows that its `next` has arrived.
        os.kill(sleeper.pid, signal.SIGSTOP)
    writer.put(1, {"x": np.ones(1000)}, layout)
    if not trigger:
        assert sleeper.stdout.readline() == b"taken\n"
        os.kill(sleeper.pid, signal.SIGSTOP)
    time.sleep(0.5)  # The sleeper's `next` is first.

    taken = client.worker(stream, "w").next()
    taken.release()
    assert not client.status().buffers
    writer.close()
    os.kill(sleeper.pid, signal.SIGCONT)
    sleeper.stdin.close()
    return sleeper.stdout.readline().decode().strip()


def test_woken_worker_reads_step_of_another(lab: Lab, trigger: bool) -> None:
    """Without the trigger it is suspended just after its `next`."""
    client = lab.up().connect()
    for stream in "abcd":
        said = answer_to_woken_worker(lab, client, stream, trigger)
        expect(said != "read", "a worker has read a step that another had taken and freed")
