"""After a reboot, each `next` that times out sets a step aside that no worker has ever had.

Promise: a step is set aside only when it is dropped at `max_deliveries`, a node's trouble takes no
step from the workers, and any call may be repeated after a retryable error.

A closed stream's backlog is durable, and all hosts reboot. Their disks then hang for a few seconds,
so a worker with `max_deliveries=1` gets `unavailable`, and calls again. Once the disks are back, it
never gets the steps that those calls had chosen, and is told that their "delivery 1 ended without
a release". With no failed call it gets every step.

Cause: `TryClaim` (src/core/steps/workers.cpp) stores the delivery that a salvage only supposes as
`earlier`. `NoteUnseen` undoes the failed open's `handed`, but leaves the claim, and `HasReached`
then counts that supposed delivery, which it does not for a step without a claim.

Rule: an open that no program has seen leaves a claim as it was, and only deliveries that are known
to have happened set a step aside.
"""

from lab import MIB, Lab, declaration, error_of, expect, filled, open_bug, run
from lab.flash import FLASH, await_spills, durable_steps
from sluice.errors import EndOfStreamError, UnavailableError

SIZE = 4 * MIB


@open_bug("failed_next_sets_kept_steps_aside")
def test_failed_next_sets_kept_steps_aside(lab: Lab, trigger: bool) -> None:
    disk = lab.disk("disk", "128m").folder
    cluster = lab.nodes(3, *FLASH)
    for node in range(3):
        cluster.start(node, "--state-dir", disk / f"{node}", "--flash-dir", lab.folder / "flash")
    cluster.await_protected(3)
    client = cluster.connect()
    client.worker("s", "g")
    with client.writer("s") as writer:
        for step in range(15):
            writer.put(step, filled(SIZE, step), declaration(SIZE))
    await_spills(cluster)
    cluster.sluice("release", "s", 0, "--group", "g", "--consumer", 0).must()
    kept = durable_steps(cluster)
    assert kept == cluster.steps()
    cluster.sluice("subscribe", "other", "g").must()  # It returns once the disks have all.

    cluster.power_off(0, 1, 2)
    cluster.start_all()
    worker = cluster.connect().worker("s", "g", max_deliveries=1, timeout=1)
    if trigger:
        run("fsfreeze", "--freeze", disk).must()
        try:
            errors = [error_of(worker.next) for _ in range(3)]
        finally:
            run("fsfreeze", "--unfreeze", disk).must()
        assert all(isinstance(error, UnavailableError) for error in errors)

    worker.timeout = 30
    had: list[int] = []

    def work() -> None:
        step = worker.next()
        had.append(step.number)
        step.release()

    while not (error := error_of(work)):
        pass
    expect(had == kept and isinstance(error, EndOfStreamError), f"it had only {had}: {error}")
