"""A worker's loop ends cleanly although a step that it dropped was never done by anybody.

Trigger: the last worker that runs, or every worker in turn, drops one step after an error. Each
then gets `end_of_stream`, with `stand_by` on, and the job exits with 0 and lacks that step.
"""

from lab import Lab, declaration, expect, filled
from sluice import SluiceError
from sluice.errors import RetryableError


def test_worker_ends_with_its_dropped_step(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    with client.writer("s") as model:
        for number in range(3):
            model.put(number, filled(8), declaration(8))
    done = []
    try:
        for step in client.worker("s", "g", timeout=5):
            if trigger and (step.number, step.delivery) == (1, 1):
                step.unpin()
            else:
                done.append(step.number)
                step.release()
    except SluiceError as error:
        assert trigger
        expect(not isinstance(error, RetryableError), f"with no timeout it would hang: {error}")
        return  # It was told.
    expect(sorted(done) == [0, 1, 2], f"the loop ended with {done}, and left {cluster.steps()}")
