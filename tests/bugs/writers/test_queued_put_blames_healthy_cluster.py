"""A put that times out behind its writer's earlier put, which waits for room, gets `unavailable`
from a healthy cluster.

Trigger: a `start_put` waits for room, and the next put of that writer has a timeout that ends
first.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_queued_put_blames_healthy_cluster(lab: Lab, trigger: bool) -> None:
    writer = lab.up("--nodes", 3).connect().writer("s")
    layout = declaration(100, queue_limit=1)
    writer.put(0, filled(100), layout)
    earlier = writer.start_put(1, filled(100), layout) if trigger else None
    error = error_of(lambda: writer.put(2, filled(100), layout, timeout=4))
    assert earlier is None or not earlier.done()
    expect(
        isinstance(error, sluice.errors.BackpressureError), f"a put that lacks room got {error!r}"
    )
