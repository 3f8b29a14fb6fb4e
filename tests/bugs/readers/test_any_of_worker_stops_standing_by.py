"""A worker in `any_of` that once dropped or lost a step never stands by again, so a step is left.

Trigger: a worker that serves several streams drops a step, which another worker then finishes. A
step that was aborted while it had it open, or that another worker took and released during a pause,
does the same. From then on it gets `end_of_stream` while others still work. If one of them dies,
every loop has ended cleanly and that step is never done.
"""

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import EndOfStreamError


def test_any_of_worker_stops_standing_by(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    with client.writer("s") as model:
        for step in range(2):
            model.put(step, filled(8), declaration(8))
    idle = client.any_of([client.worker("s", "g")], timeout=3)
    other = cluster.connect().worker("s", "g")
    if trigger:
        idle.next().unpin()
    other.next().release()
    at_work = other.next()
    assert (at_work.number, cluster.steps()) == (1, [1])
    error = error_of(idle.next)
    expect(not isinstance(error, EndOfStreamError), "it ended while another worker had step 1")
