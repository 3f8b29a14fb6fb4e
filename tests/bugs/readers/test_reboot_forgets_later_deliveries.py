"""A reboot does not undo a second delivery of a durable step (docs/workers.md)."""

import sluice
from lab import MIB, Lab, declaration, error_of, expect, filled
from lab.flash import FLASH


def test_reboot_forgets_later_deliveries(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3, *FLASH)
    cluster.start_all()
    client = cluster.connect()
    client.set_quota("s", memory=8 * MIB)  # So that steps go to flash.
    with client.writer("s") as writer:
        for number in range(16):
            writer.put(number, filled(MIB, number), declaration(MIB))
    status = cluster.await_status(lambda now: any(step["durable"] for step in now["buffers"]))
    number = min(step["step"] for step in status["buffers"] if step["durable"])
    workers = [cluster.connect().worker("s", "g") for _ in range(3)]
    for _ in range(number):
        workers[0].next().release()
    workers[0].next().unpin()
    client.rewind("other", 0)  # It returns once the ledger is on disk.
    workers[1].next().unpin()
    last = workers[2].next()
    assert last.number == number
    delivered = last.delivery
    if trigger:
        cluster.power_off(0, 1, 2)
        for node in range(3):
            cluster.start(node)
        cluster.await_status(lambda now: now["quorum"])

    refusal = error_of(lambda: workers[0].release(number))
    expect(
        isinstance(refusal, sluice.errors.ConflictError),
        f"a displaced worker's release gives {refusal!r}",
    )
    last.unpin()
    again = cluster.connect().worker("s", "g")
    try:
        step = again.next()
    except sluice.errors.DataLostError:  # Of the steps that were only in memory.
        step = again.next()
    assert step.number == number
    expect(step.delivery > delivered, f"delivery {step.delivery} follows {delivered}")
