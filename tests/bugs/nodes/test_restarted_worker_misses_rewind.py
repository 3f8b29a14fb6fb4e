"""A worker that is down during a rewind is never told, if another worker has been.

It has released step 1, and keeps that result. The rewind discards step 1, which the model does not
write again.

Cause: `NoteConfirmed` in src/core/streams/news.cpp has one note for the group, and workers have no
names.

Rule: a worker that keeps results of its own must be able to give the attempt that it last knew.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled, open_bug


@open_bug("restarted_worker_misses_rewind")
def test_restarted_worker_misses_rewind(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    client, layout = cluster.connect(), declaration(8, consumers={})
    client.subscribe("s", "plots")
    with client.writer("s") as model:
        for step in range(2):
            model.put(step, filled(8), layout)
    other = client.worker("s", "plots")
    other.next().release()
    down = lab.rank("client.worker('s', 'plots').next().release(); print(); input()")
    down.kill()
    down.wait()
    client.rewind("s", 1)
    with client.writer("s") as model:
        model.put(2, filled(8), layout)
    if trigger:
        assert isinstance(error_of(other.next), sluice.errors.RewoundError)
        other.next().release()
    error = error_of(cluster.connect().worker("s", "plots").next)
    expect(isinstance(error, sluice.errors.RewoundError), error)
