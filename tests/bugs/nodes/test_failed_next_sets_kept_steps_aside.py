"""After a reboot, a `next` that times out sets no step aside.

A closed stream's backlog is durable, and all hosts reboot. Their disks then hang for a few seconds,
so a worker with `max_deliveries=1` gets `unavailable`, and calls again. It gets every step.
"""

from lab import MIB, Lab, declaration, error_of, expect, filled, run
from lab.flash import FLASH, await_spills, durable_steps
from sluice.errors import EndOfStreamError, UnavailableError

SIZE = 4 * MIB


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
