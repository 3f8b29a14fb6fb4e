"""After a reboot, the worker that has a durable step is refused it, as the step has gone back to
the worker that dropped it.

Promise: after a salvage, a reader of a step that was open gets its bytes if it was kept
(docs/recovery.md). A worker has its step until it releases or drops it (docs/workers.md).

Trigger: a worker takes a step that another has dropped, and all hosts reboot within a second.

Cause: the ledger's copy has the first worker's claim, and lacks the second's. `CheckMayPin` in
src/core/steps/workers.cpp takes any claim with another token for a later worker's, though this one
was taken before the caller's open. `CheckNotTaken` does compare those times.
"""

from lab import MIB, Lab, declaration, error_of, expect, filled
from lab.flash import FLASH

TRIES = 4  # The copy may happen to be written between the second take and the reboot.


def test_reboot_hands_step_back_to_earlier_worker(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    client = cluster.connect()

    def try_in(stream: str) -> None:
        client.set_quota(stream, memory=8 * MIB)  # So that steps go to flash.
        with client.writer(stream) as writer:
            for number in range(16):
                writer.put(number, filled(MIB, number), declaration(MIB))
        status = cluster.await_status(lambda now: any(s["durable"] for s in now["buffers"]))
        number = min(step["step"] for step in status["buffers"] if step["durable"])
        first, second = (cluster.connect().worker(stream, "g") for _ in range(2))
        for _ in range(number):
            first.next().release()
        dropped = first.next()
        dropped.unpin()
        client.rewind("other", 0)  # It returns once the ledger is on disk.
        held = second.next()
        assert held.number == dropped.number == number
        if not trigger:
            client.rewind("other", 0)
        cluster.power_off(0, 1, 2)
        for node in range(3):
            cluster.start(node)
        cluster.await_status(lambda now: now["quorum"])

        refusal = error_of(lambda: held["a"][:])
        expect(refusal is None, f"the only worker that has the step got {refusal!r}")
        client.rewind(stream, 0)

    for attempt in range(TRIES):
        try_in(f"s{attempt}")
