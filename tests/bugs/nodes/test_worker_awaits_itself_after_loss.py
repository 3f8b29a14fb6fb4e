"""After a reboot that lost a step, a worker that has a batch open still sees the stream's end.

A lone worker has a durable step open when all nodes' hosts reboot. The model rewinds to its next
step, puts that, and closes. The worker must not stand by for its own step.
"""

from lab import MIB, Lab, declaration, error_of, expect, filled
from lab.flash import FLASH, await_spills, durable_steps
from sluice.errors import DataLostError, EndOfStreamError, RewoundError

SIZE = 4 * MIB
STEPS = 15


def test_worker_awaits_itself_after_loss(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    client = cluster.connect()
    worker = client.worker("s", "g", timeout=5)
    writer = client.writer("s")
    for step in range(STEPS):
        writer.put(step, filled(SIZE, step), declaration(SIZE))
    await_spills(cluster)
    batch = [worker.next().keep() for _ in range(2)]
    assert batch[1].number in durable_steps(cluster)
    cluster.sluice("subscribe", "other", "g").must()  # It returns once the disks have all.

    if trigger:
        cluster.power_off(0, 1, 2)
        cluster.start_all()
    client.rewind("s", STEPS)
    with client.writer("s") as writer:
        writer.put(STEPS, filled(SIZE), declaration(SIZE))

    for _ in range(2 * STEPS):
        error = error_of(lambda: worker.next().release())
        if error and not isinstance(error, DataLostError | RewoundError):
            break
    expect(isinstance(error, EndOfStreamError), error)
