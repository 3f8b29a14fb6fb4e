"""Workers get the lower steps of a stream that is put out of order."""

from lab import Lab, declaration, expect, filled


def test_first_worker_ends_before_earlier_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    layout = declaration(100, consumers={})
    first, *rest = [2, 0, 1, 3] if trigger else [0, 2, 1, 3]
    with client.writer("s") as tasks:
        tasks.put(first, filled(100), layout)
        worker = client.worker("s", "plots", timeout=10)
        for step in rest:
            tasks.put(step, filled(100), layout)
    done = []
    for taken in worker:
        done.append(taken.number)
        taken.release()
    expect(
        done == [0, 1, 2, 3],
        f"the worker ended cleanly after {done}, while {cluster.steps()} wait for a subscriber",
    )
