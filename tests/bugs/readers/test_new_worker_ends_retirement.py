"""A worker that starts in a retired group ends the retirement, so the group holds steps and stalls
the model again.

Trigger: an operator retires a pool of broken workers to free the model. The pool's supervisor
starts one more worker.
"""

from functools import partial

from lab import Lab, declaration, error_of, expect, filled


def test_new_worker_ends_retirement(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    model, layout = client.writer("s"), declaration(100, queue_limit=2)
    model.put(0, filled(100), layout)
    client.worker("s", "g")
    client.retire("s", "g")
    if trigger:
        lab.rank("client.worker('s', 'g'); print()").wait()
    for step in range(1, 6):
        error = error_of(partial(model.put, step, filled(100), layout, timeout=5))
        expect(error is None, f"a retired group stops the model: {error}")
