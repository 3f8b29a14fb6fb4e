"""A node pauses for some seconds, and a live worker's steps then go to another worker.

Promise: a worker has its step until it releases or drops it, also if a node fails
(docs/workers.md).
Trigger: the worker's gateway pauses. The worker goes on through another, and takes a batch of more
than 160 steps, as the manual's loader would for that size. The node then resumes.
"""

import os
import signal

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import NotYetError

WORKER = """
    worker = client.worker("s", "g")
    worker.next().release()
    print()
    for size in sys.stdin:
        batch = [worker.next() for _ in range(int(size))]
        print()
        sys.stdin.readline()
        for step in batch:
            step.release()
        print()
"""


def test_paused_node_ends_pins_of_large_batch(lab: Lab, trigger: bool) -> None:
    cluster, size = lab.up("--nodes", 3), 256 if trigger else 128
    client = cluster.connect()
    writer = client.writer("s")
    writer.put(0, filled(1), declaration(1))
    worker = lab.rank(WORKER)
    other = client.worker("s", "g", timeout=5)

    def tell(line: bytes) -> None:
        worker.stdin.write(line + b"\n")
        worker.stdin.flush()
        assert worker.stdout.readline()

    # One of them is the worker's gateway.
    for turn, node in enumerate(cluster.nodes()):
        for number in range(size):
            writer.put(1 + turn * size + number, filled(1), declaration(1))
        os.kill(node["pid"], signal.SIGSTOP)
        cluster.await_status(lambda now: sum(one["up"] for one in now["nodes"]) == 2)
        tell(b"%d" % size)
        assert isinstance(error_of(other.next), NotYetError)
        os.kill(node["pid"], signal.SIGCONT)
        expect(error_of(other.next), "another worker was given a step of the batch")
        tell(b"")
        cluster.await_protected(3)
