"""After an accepted loss, workers with `max_deliveries=1` get none of an imported backlog.

Promise: a step is set aside only when it is dropped at `max_deliveries`, and an export carries a
group's unread steps to the next cluster.

A job exports its backlog, which no worker has had. The next job starts from the same cluster file
on cleared disks, accepts that loss, and imports. A worker with `max_deliveries=1` hears of the
loss, and then gets no step, since all are set aside. With a new cluster file it gets every one.

Cause: such a cluster `may_lack_streams`, so `NoteEarlierDeliveries` (src/core/steps/workers.cpp)
supposes one delivery of each step, and stores that in a claim, where `HasReached` counts it.

Rule: only deliveries that are known to have happened set a step aside.
"""

from lab import THREE, Lab, declaration, error_of, expect, filled, open_bug

STEPS = range(3)


@open_bug("import_sets_untried_steps_aside")
def test_import_sets_untried_steps_aside(lab: Lab, trigger: bool) -> None:
    cluster = lab.nodes(3)
    cluster.start_all()
    client = cluster.connect()
    client.worker("s", "plots", max_deliveries=1)
    with client.writer("s") as writer:
        for step in STEPS:
            writer.put(step, filled(100, step), declaration(100, consumers={}))
    client.close()
    cluster.sluice("export", "--to", "saved").must()
    cluster.wipe(*THREE)

    if trigger:
        cluster.found_anew()
    else:
        cluster = lab.nodes(3, name="other")
        cluster.start_all()
    cluster.sluice("import", "--from", "saved").must()
    worker = cluster.connect().worker("s", "plots", max_deliveries=1, timeout=2)
    had: list[int] = []

    def work() -> None:
        step = worker.next()
        had.append(step.number)
        step.release()

    errors = [error_of(work) for _ in range(len(STEPS) + 1)]  # One may tell of the loss.
    expect(had == list(STEPS), f"it had {had}: {errors[-1]}. {cluster.status()['streams']}")
