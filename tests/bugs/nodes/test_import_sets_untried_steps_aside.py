"""After an accepted loss, workers with `max_deliveries=1` get all of an imported backlog.

A job exports its backlog, which no worker has had. The next job starts from the same cluster file
on cleared disks, accepts that loss, and imports.
"""

import pytest

from lab import THREE, Lab, declaration, error_of, expect, filled

STEPS = range(3)


@pytest.mark.parametrize("exports_again", [False, True])
def test_import_sets_untried_steps_aside(lab: Lab, trigger: bool, exports_again: bool) -> None:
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
    # Nor does the next export turn a supposed delivery into a known one.
    if exports_again:
        cluster.sluice("export", "--to", "again")  # This and its import also tell of the loss.
        cluster.wipe(*THREE)
        cluster = lab.nodes(3, name="third")
        cluster.start_all()
        cluster.sluice("import", "--from", "again")
    worker = cluster.connect().worker("s", "plots", max_deliveries=1, timeout=2)
    had: list[int] = []

    def work() -> None:
        step = worker.next()
        had.append(step.number)
        step.release()

    errors = [error_of(work) for _ in range(len(STEPS) + 1)]  # One may tell of the loss.
    expect(had == list(STEPS), f"it had {had}: {errors[-1]}. {cluster.status()['streams']}")
