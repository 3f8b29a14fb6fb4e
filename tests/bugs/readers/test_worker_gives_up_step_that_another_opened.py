"""A worker cannot give up a step that has completed, and that another has opened."""

import numpy as np

import sluice
from lab import Lab, declaration, error_of, expect


def test_worker_gives_up_step_that_another_opened(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client = cluster.connect()
    layout = declaration(2, participants=2, fill_timeout=1)
    ranks = [client.writer("s", rank) for rank in range(2)]
    ranks[0].put(0, {"a": np.ones(1, np.uint8)}, layout)
    first = client.worker("s", "g", timeout=20)
    assert isinstance(error_of(first.next), sluice.errors.IncompleteError)

    ranks[1].put(0, {"a": np.ones(1, np.uint8)}, layout, start=(1,))
    second = lab.rank("step = client.worker('s', 'g').next(); print(step.number); time.sleep(300)")
    if trigger:
        second.kill()
        cluster.await_status(lambda now: now["buffers"][0]["state"] == "ready")

    refusal = error_of(lambda: first.release(0))
    expect(
        isinstance(refusal, sluice.errors.ConflictError),
        f"giving up gave {refusal}, and the cluster holds {cluster.steps()}",
    )
