"""After a reboot that lost a step, a worker that has a batch open never sees the stream's end.

Promise: a worker stands by only until the other workers have released their steps. A step that was
open during a salvage gives its bytes if it was kept.

A lone worker has a durable step open when all nodes' hosts reboot. The model rewinds to its next
step, puts that, and closes. The worker hears of the loss and of the rewind, and takes the other
steps. It then gets `not_yet` for good: "another worker has yet to release" its own step. A loop
that fills a batch until the stream ends, as the manual's loader does, never comes to release it.

Cause: `LearnOfLoss` (src/client/reading/reading.cpp) marks the open as doubted, and `Recognise`
never clears that for a worker. So `OwnSteps` leaves it out, and `NextToTake`
(src/core/steps/workers.cpp) does not count it for `has_one`, though its pin is still renewed.

Rule: whether a pin is the applicant's own goes by the pin, and not by what the reader still lists.
"""

from lab import MIB, Lab, declaration, error_of, expect, filled, open_bug
from lab.flash import FLASH, await_spills, durable_steps
from sluice.errors import DataLostError, EndOfStreamError, RewoundError

SIZE = 4 * MIB
STEPS = 15


@open_bug("worker_awaits_itself_after_loss")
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
